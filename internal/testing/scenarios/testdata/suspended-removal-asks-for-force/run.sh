#!/usr/bin/env bash
# After a failover and a finished rejoin, one entry is pending. A standby node dies, and the operator runs `standby suspend` and `node remove`.
# CONTROL=1 leaves out the suspension.
source internal/testing/scenarios/testdata/lib/common.sh || exit 2
cli_timeout_seconds=60

is_limit_enforced() { run_cli status | grep 'Standby lag.*(limit'; }

run_step run_cli local up --shards 6 --memory 512MiB --primary-nodes "${NODE_COUNT:-2}" --primary-replicas 1 --standby-nodes 1
fail_over_and_rejoin 'put order/1 lost'
wait_until is_limit_enforced
wait_until run_cli status --check
sleep 5
run_step run_cli local kill 1
is_control_run || run_step run_cli standby suspend --node 1 --allow-unreported-loss
sleep 3
run_cli node remove 1 >"$directory/step.log" 2>&1 && report_success "the dead node was removed without --force"
record_failure "every lost commit has an entry, but: $(get_last_line)"
# Follow the advice of the refusal.
run_step run_cli local restart 1
poll_until 30 run_cli status --check || record_failure "still unhealthy after the restart: $(get_last_line)"
report_result
