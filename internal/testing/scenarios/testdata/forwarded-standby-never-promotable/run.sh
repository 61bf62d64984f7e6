#!/usr/bin/env bash
# Each primary node loses its link to a different node of a one-replica standby. The routes work and the lag stays low,
# so a switchover or a promotion should succeed. With CONTROL=1, only node 1 loses a link.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 12 --memory 400MiB --fault-controls --witness
wait_until run_cli status --check
for node_id in 1 2 3; do
	run_step send_http_request $node_id /debug/faults --fail -X PUT -d "{\"drop_to\":[$((node_id + 3))],\"drop_from\":[$((node_id + 3))]}"
	! is_control_run || break
done
sleep 8
run_step run_cli put marker value
wait_until has_value marker value --standby
poll_until 20 run_cli switchover --allow-fewer-replicas --site east && report_success "the switchover has succeeded"
switchover_error=$(get_last_line)
run_cli status | grep 'Standby lag\|Promotion\|  - '
run_cli promote --force --allow-fewer-replicas --site west >"$directory/step.log" 2>&1
report_failure "the switchover is refused 28 s after the cuts: $switchover_error; promote --force: $(get_last_line)"
