#!/usr/bin/env bash
# `node remove` names a dead node of a standby with two nodes and two replicas, and is refused. The operator then
# follows the error's advice. CONTROL=1 leaves that node running.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 2 --standby-replicas 2
run_step run_cli put order/1 accepted
is_control_run || run_step run_cli local kill 5
sleep 1
run_cli node remove 5 >"$directory/step.log" 2>&1 && report_failure "the removal was accepted"
grep -q 'would have 1 nodes for 2 replicas' "$directory/step.log" || report_setup_error "the removal failed for another reason"
run_step run_cli status
! grep -q 'lag limit is lifted' "$directory/step.log" || report_failure "the refused command has lifted the lag limit"
run_step run_cli local wipe 5
run_step run_cli local restart 5
check_step "the standby does not recover with an empty replacement" poll_until 60 run_cli status --check
report_success "the refused command left the lag limit in force"
