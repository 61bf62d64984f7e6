#!/usr/bin/env bash
# Node 5 of five is dead, and `site set-replicas` lowers the count from 5 to 3. If that succeeds, every shard must survive the death of node 4.
# With CONTROL=1, the count stays at 5.
# expected-failure: reads fail
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --no-standby --primary-nodes 5 --primary-replicas 5 --shards 10 --memory 300MiB
generate_rows 40 >"$directory/rows.jsonl"
run_step run_cli import "$directory/rows.jsonl"
wait_until run_cli status --check
run_step run_cli local kill 5
sleep 10
is_control_run || cli_timeout_seconds=45 run_cli site set-replicas 3 --site east || report_success "site set-replicas has not succeeded"
run_cli status --shards
run_step run_cli local kill 4
sleep 3
pids=()
for index in $(seq 40); do
	run_cli get --timeout 10s "$(printf row/%07d "$index")" >/dev/null 2>&1 &
	pids+=($!)
done
failure_count=0
for pid in "${pids[@]}"; do wait "$pid" || ((++failure_count)); done
run_cli status --shards
((failure_count == 0)) || report_failure "site set-replicas 3 succeeded, and after one more node's death $failure_count of 40 reads fail"
report_success "all 40 reads succeed"
