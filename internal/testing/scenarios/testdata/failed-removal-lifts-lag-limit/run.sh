#!/usr/bin/env bash
# `node remove` names the three dead control nodes of a standby with five nodes. The other two die after it has lifted the lag limit,
# so it fails and removes nothing. The limit must then be in force. CONTROL=1 kills them before the command.
# expected-failure: ^FAIL: the failed removal has left the lag limit lifted
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=60

run_step run_cli local up --shards 6 --primary-nodes 1 --memory 256MiB --standby-nodes 5 --witness
run_step run_cli put order/1 accepted
wait_until run_cli status --check
wait_until has_value order/1 accepted --standby
run_step run_cli local kill 2 3 4
! is_control_run || run_step run_cli local kill 5 6
"$binary" --dir "$cluster" node remove 2 3 4 --force --allow-unreported-loss >"$directory/removal.log" 2>&1 &
background_pid=$!
if ! is_control_run; then
	# The command then waits for nodes that are only restarting.
	wait_until grep 'lag limit is lifted' "$directory/removal.log"
	run_step run_cli local kill 5 6
fi
wait "$background_pid" && report_setup_error "the removal has succeeded"
background_pid=
run_step run_cli status
! grep -q 'lag limit is lifted' "$directory/step.log" || report_failure "the failed removal has left the lag limit lifted: $(tail -n 1 "$directory/removal.log")"
report_success "the failed removal left the lag limit in force"
