#!/usr/bin/env bash
# Node 3 of three is dead, and rereplication_delay is 3 s. `site set-replicas 2` must end, or fail with its cause.
# With CONTROL=1, node 3 stays up. REPLICA_COUNT overrides the new count.
# expected-failure: neither ended nor failed
source "$(dirname "$0")/../lib/common.sh" || exit 2
replica_count=${REPLICA_COUNT:-2}

run_step run_cli local up --shards 6 --memory 400MiB --no-standby --rereplication-delay 3s
run_step run_cli put order/1 accepted
wait_until run_cli status --check
is_control_run || run_step run_cli local kill 3
sleep 4
cli_timeout_seconds=60 run_cli site set-replicas "$replica_count" --site east >"$directory/step.log" 2>&1
exit_code=$?
cat "$directory/step.log"
if [ "$exit_code" -ge 124 ]; then
	run_cli status --shards
	report_failure "site set-replicas $replica_count has neither ended nor failed after 60 s: $(grep 'groups have' "$directory/step.log" | tail -n 1)"
fi
report_success "site set-replicas $replica_count exited with code $exit_code"
