#!/usr/bin/env bash
# The primary loses the standby and the witness, and the operator, who reaches both sites, runs `standby suspend`. With CONTROL=1, that command does not run.
source "$(dirname "$0")/../lib/common.sh" || exit 2
get_auto_failover() { run_cli_in_site west status --output json | jq --compact-output --exit-status '.sites[] | select(.site == "west") | .auto_failover'; }
is_armed() { get_auto_failover | jq --exit-status .armed; }

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1 --witness --auto-failover-delay 10m
run_step run_cli put order/1 accepted
wait_until is_armed
run_step run_cli local link --cut
run_step run_cli local link --cut --between east,witness
if ! is_control_run; then
	run_cli standby suspend --site east && report_setup_error "the suspension was not refused"
fi
poll_until 10 is_armed || report_failure "the refused command has disarmed the standby: $(get_auto_failover)"
report_success "the standby is armed after the refused command"
