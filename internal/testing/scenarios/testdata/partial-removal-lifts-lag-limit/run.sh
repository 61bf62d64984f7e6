#!/usr/bin/env bash
# Two of the standby's three nodes are dead, and the third has restarted, so it awaits its observers. `node remove` names only one of the dead nodes, and lacks
# --allow-unreported-loss. Its refusal must leave the lag limit in force. With CONTROL=1, the survivor does not restart.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=60

run_step run_cli local up --shards 3 --memory 256MiB --witness
run_step run_cli put order/1 accepted
wait_until run_cli status --check
wait_until has_value order/1 accepted --standby
run_step run_cli local kill 4 5
is_control_run || run_step run_cli local restart 6
run_cli node remove 4 >"$directory/step.log" 2>&1 && report_setup_error "the removal was accepted"
grep -q 'may have been promoted\|cannot prove its confirmed cut' "$directory/step.log" || report_setup_error "the removal failed"
run_step run_cli status
! grep -q 'lag limit is lifted' "$directory/step.log" || report_failure "the refused command has lifted the lag limit"
report_success "the refused command left the lag limit in force"
