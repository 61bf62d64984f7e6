#!/usr/bin/env bash
# Before the finalization and under a lifted lag limit, the primary loses two disks, and its third node keeps running.
# The operator finalizes the standby by name, and promotes it. CONTROL=1 stops the third node too, and names no site.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/upgrade.sh" || exit 2
cli_timeout_seconds=60

start_previous_cluster
run_step run_previous_cli standby suspend
upgrade_nodes 4 5 6 1 2 3
run_step run_cli local wipe 1 2
site_flag=--site=west
! is_control_run || { run_step run_cli local kill 3; site_flag=; }

check_step "the promotion needs a finalization" poll_until 20 run_cli promote --force --allow-unreported-loss --dry-run
check_step "the standby cannot be finalized" poll_until 20 run_cli upgrade finalize --force $site_flag
check_step "the standby has not raised its version" poll_until 20 is_site_matching west '.deployment_version >= 5'
check_step "the standby cannot be promoted" poll_until 20 run_cli promote --force --allow-unreported-loss
check_step "the promoted site lacks a row" poll_until 20 has_value order/1 accepted
report_success "the standby is finalized and promoted"
