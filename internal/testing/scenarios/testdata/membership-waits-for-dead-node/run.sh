#!/usr/bin/env bash
# With rereplication_delay = "0s", node 3 of five dies just before `node remove 5`. The command must end, or fail
# with its cause. With CONTROL=1, node 3 stays up. REREPLICATION_DELAY overrides the delay.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 10 --memory 400MiB --primary-nodes 5 --no-standby --rereplication-delay "${REREPLICATION_DELAY:-0s}"
run_step run_cli put order/1 accepted
wait_until run_cli status --check
is_control_run || run_step run_cli local kill 3
sleep 2
cli_timeout_seconds=90 run_cli node remove 5 >"$directory/step.log" 2>&1
exit_code=$?
cat "$directory/step.log"
if [ "$exit_code" -ge 124 ]; then
	run_cli status | sed -n '/^Problems/,$p'
	report_failure "node remove 5 has neither ended nor failed after 90 s: $(grep 'groups have' "$directory/step.log" | tail -n 1)"
fi
report_success "node remove 5 exited with code $exit_code"
