#!/usr/bin/env bash
# `node remove` names the three dead control nodes of a standby with five nodes, and lacks --allow-unreported-loss. Its refusal must leave
# the lag limit in force: with --force, and just after a restart of the survivors. CONTROL=1 runs no removal.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=60
check_refused_removal() {
	if ! is_control_run; then
		run_cli node remove 4 5 6 "$@" >"$directory/step.log" 2>&1 && report_failure "the removal was accepted"
		grep -q 'may have been promoted\|cannot prove its confirmed cut' "$directory/step.log" || report_setup_error "the removal failed: $(get_last_line)"
	fi
	run_step run_cli status
	! grep -q 'lag limit is lifted' "$directory/step.log" || report_failure "the refused command has lifted the lag limit (flags: $*)"
}

run_step run_cli local up --shards 6 --memory 256MiB --standby-nodes 5 --witness
run_step run_cli put order/1 accepted
wait_until run_cli status --check
wait_until has_value order/1 accepted --standby
run_step run_cli local kill 4 5 6
check_refused_removal --force
run_step run_cli local restart 7 8
check_refused_removal
report_success "the refused commands left the lag limit in force"
