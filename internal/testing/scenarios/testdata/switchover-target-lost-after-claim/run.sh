#!/usr/bin/env bash
# With automatic failover, the new primary of a switchover is killed after the witness has accepted its claim, before the old primary has heard of its timeline.
# With CONTROL=1, it is killed after the switchover.
# expected-failure: no site accepts writes
source "$(dirname "$0")/../lib/common.sh" || exit 2

is_armed() { run_cli status --output json | jq --exit-status --arg site "$1" '.sites[] | select(.site == $site) | .auto_failover.armed'; }
# start_switchover returns as soon as the witness has accepted the claim.
start_switchover() {
	"$binary" --dir "$cluster" switchover --site east >"$directory/switchover.log" 2>&1 &
	background_pid=$!
	until grep -q 'primary=west' "$cluster/logs/witness.log"; do
		kill -0 "$background_pid" 2>/dev/null || return 1
		sleep 0.01
	done
}

run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --standby-nodes 1 --witness --auto-failover-delay 2s
run_step run_cli put order/1 accepted
wait_until is_armed west
west_pid=$(run_cli local list --output json | jq '.nodes[1].pid')
# The delay widens the interval, which is the witness's reply to west.
run_step run_cli local link --delay 300ms --between west,witness --from witness
sleep 1
poll_until 30 start_switchover || report_setup_error "no switchover has made a claim: $(tail -n 1 "$directory/switchover.log")"
! is_control_run || wait_until is_armed east
run_step kill -KILL "$west_pid"
poll_until 30 run_cli put --timeout 2s order/2 accepted || {
	cat "$directory/switchover.log"
	run_cli status
	run_cli promote --force --site east
	report_failure "no site accepts writes 30 s after the loss of west, with a delay of 2 s, although east and the witness run"
}
has_value order/1 accepted || report_failure "the primary lacks a commit from before the switchover"
report_success "east has taken over"
