#!/usr/bin/env bash
# `standby suspend` is interrupted while the primary has no majority, which then returns. CONTROL=1 leaves out the command.
source "$(dirname "$0")/../lib/common.sh" || exit 2

has_no_control_leader() { run_cli status | grep -q 'site east has no control leader'; }

run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1
run_step run_cli local kill 1 3
wait_until has_no_control_leader
if ! is_control_run; then
	timeout --signal INT 1.5 "$binary" --dir "$cluster" standby suspend >"$directory/step.log" 2>&1 && report_failure "the command succeeded without a majority"
fi
run_step run_cli local restart 1 3
wait_until run_cli status --check
sleep 2
run_step run_cli status
! grep -q 'lag limit is lifted' "$directory/step.log" || report_failure "the interrupted command has lifted the lag limit"
report_success "the lag limit is in force"
