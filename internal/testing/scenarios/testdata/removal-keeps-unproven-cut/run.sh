#!/usr/bin/env bash
# A standby of two nodes loses one, and its survivor restarts. `node remove` must change nothing without --force, and succeed with it.
# With CONTROL=1, the survivor keeps running, so the removal needs no flag.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

run_step run_cli local up --shards 4 --memory 256MiB --standby-nodes 2 --lag-limit 2m
run_step run_cli put order/1 accepted
wait_until run_cli status --check
wait_until has_value order/1 accepted --standby
run_step run_cli local kill 5
if is_control_run; then
	run_step run_cli node remove 5
	report_success "the removal needs no flag"
fi
run_step run_cli local restart 4
sleep 2
run_cli node remove 5 >"$directory/step.log" 2>&1 && report_failure "the removal has re-formed the control group without --force"
grep -q 'cannot prove its confirmed cut' "$directory/step.log" || report_setup_error "the removal failed: $(get_last_line)"
run_cli status | grep -i 'lifted\|suspended' && report_failure "the refused removal has lifted the lag limit"
run_step run_cli node remove 5 --force
wait_until has_value order/1 accepted --standby
report_success "the removal needs --force"
