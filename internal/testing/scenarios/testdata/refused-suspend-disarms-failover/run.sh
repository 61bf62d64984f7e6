#!/usr/bin/env bash
# The primary loses the standby and the witness, so `standby suspend` is refused. The witness returns, and the primary is lost later.
# With CONTROL=1, that command does not run.
# expected-failure: has not taken over
source "$(dirname "$0")/../lib/common.sh" || exit 2

get_auto_failover() { run_cli_in_site west status --output json | jq --compact-output --exit-status '.sites[] | select(.site == "west") | .auto_failover'; }
is_armed() { get_auto_failover | jq --exit-status .armed; }

run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --standby-nodes 1 --witness --auto-failover-delay 20s
run_step run_cli put order/1 accepted
wait_until is_armed
wait_until has_value order/1 accepted --standby
run_step run_cli local link --cut
run_step run_cli local link --cut --between east,witness
sleep 2
if ! is_control_run; then
	run_cli_in_site east standby suspend --site east && report_setup_error "the suspension was not refused"
fi
run_step run_cli local link --heal --between east,witness
wait_until run_cli_in_site east get order/1
sleep 2
run_cli_in_site east status | grep 'Standby lag'
grep 'record changed' "$cluster/logs/witness.log"
run_step run_cli local kill east
poll_until 40 run_cli_in_site west put --timeout 2s order/1 shipped || {
	run_cli_in_site west promote --dry-run --site west
	report_failure "the standby has not taken over after the refused command: $(get_auto_failover)"
}
report_success "the standby has taken over"
