#!/usr/bin/env bash
# All nodes run the new binary, and the lag limit is lifted. The primary loses power before the finalization. The standby is promoted with
# a true override, and then finalized. The old primary boots before its link does. CONTROL=1 finalizes before the power failure.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/upgrade.sh" || exit 2
cli_timeout_seconds=60

start_previous_cluster
upgrade_nodes 4 5 6 1 2 3
run_step run_cli standby suspend
! is_control_run || run_step run_cli upgrade finalize
run_step run_cli local kill east
check_step "the promotion before the finalization fails" poll_until 20 run_cli promote --force --allow-unreported-loss
run_step run_cli upgrade finalize --force
wait_until run_cli put order/1 cancelled

run_step run_cli local link --cut
run_cli local restart east >"$directory/step.log" 2>&1
# This exceeds the lag limit, and so every lease.
sleep 15
record_east_answers
report_result "the former primary serves nothing beside the promoted site"
