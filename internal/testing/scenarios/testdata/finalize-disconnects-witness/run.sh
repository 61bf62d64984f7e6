#!/usr/bin/env bash
# All nodes run the new binary, and the witness still has the previous release. `upgrade finalize` must refuse. It is forced while the witness
# is paused, and the primary then loses power. The witness must decide the promotion. CONTROL=1 upgrades the witness first.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/upgrade.sh" || exit 2
cli_timeout_seconds=60
has_witness_warning() { [[ $(run_cli status 2>&1) = *"witness with an older binary"* ]]; }

start_previous_cluster --witness --primary-nodes 1 --standby-nodes 1
upgrade_nodes 2 1
! is_control_run || upgrade_nodes witness
wait_until is_witness_voting west
if ! is_control_run; then
	check_step "the status does not warn about the old witness" poll_until 20 has_witness_warning
	run_cli upgrade finalize >"$directory/step.log" 2>&1
	grep -q 'the witness supports only deployment version 4' "$directory/step.log" || record_failure "beside the old witness, the command prints: $(get_last_line)"
fi
witness_pid=$(run_cli local list --output json | jq --exit-status .witness.pid) || report_setup_error "the witness has no pid"
run_step kill -STOP "$witness_pid"
run_step run_cli upgrade finalize --force
run_step kill -CONT "$witness_pid"
wait_until is_site_matching west '.deployment_version >= 5'
# A new process must dial the witness with the new version.
run_step run_cli local restart west
poll_until 20 is_witness_voting west || report_failure "${failures:+$failures; }the finalized standby cannot reach the witness"
run_step run_cli local kill east
check_step "the witness does not decide the promotion" poll_until 30 run_cli promote --force
check_step "the promoted site lacks a row" poll_until 20 has_value order/1 accepted
report_result "the finalization refuses an old witness, which votes after a forced one"
