#!/usr/bin/env bash
# All nodes of a one-copy standby restart, and node 6 comes back with an empty disk. Its refill takes about a minute.
# CONTROL=1 starts node 6 three seconds after the others, so that it first counts as dead.
# expected-failure: writes fail while node 6 is refilled
source "$(dirname "$0")/../lib/common.sh" || exit 2
generate_rows 120000 >"$directory/rows.jsonl"

run_step run_cli local up --memory 256MiB --shards 3 --refill-rate 64KiB --witness
run_step run_cli import "$directory/rows.jsonl"
wait_until run_cli verify
# The primary checkpoints the rows meanwhile, so that the refill must transfer them.
sleep 22
run_step run_cli local kill west
run_step run_cli local wipe 6
if is_control_run; then
	run_step run_cli local restart 4 5
	sleep 3
	run_step run_cli local restart 6
else
	run_step run_cli local restart west
fi
for round in {1..10}; do
	sleep 2
	poll_until 5 run_cli put --timeout 3s order/1 "$round" || report_failure "writes fail while node 6 is refilled: $(get_last_line | cut -c1-200)"
done
run_step run_cli status
grep -q 'refilling' "$directory/step.log" || report_setup_error "the refill has ended early"
report_success "writes continue while node 6 is refilled"
