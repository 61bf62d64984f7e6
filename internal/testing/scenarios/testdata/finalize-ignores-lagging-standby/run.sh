#!/usr/bin/env bash
# All nodes run the new binary. Under `standby suspend`, the standby falls behind on a slow link. `upgrade finalize` then runs
# without --force, on either site. CONTROL=1 leaves the lag limit in force.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/upgrade.sh" || exit 2

start_previous_cluster
upgrade_nodes 4 5 6 1 2 3
is_control_run || run_step run_cli standby suspend
run_step run_cli local link --bandwidth 100KB
head -c 4000000 /dev/urandom >"$directory/value"
run_step run_cli put document --file "$directory/value"
run_step run_cli put order/2 accepted
# The transfer takes 40 s, and a standby has caught up at a lag of 2 s.
sleep 4

! run_cli upgrade finalize >"$directory/step.log" 2>&1 || report_failure "the standby lags by 4 s, and the command prints: $(get_last_line)"
! run_cli upgrade finalize --site west >"$directory/step.log" 2>&1 || report_failure "the lagging standby prints: $(get_last_line)"
check_step "a refused command has raised the version" is_site_matching east '.deployment_version == 4'
run_step run_cli local link --reset
check_step "the finalization fails after the standby has caught up" poll_until 60 run_cli upgrade finalize
report_success "the finalization waits for the standby"
