#!/usr/bin/env bash
# Each primary node loses its link to a different standby node. Every standby node is still reached by two primary nodes, so writes
# must continue. With CONTROL=1, only node 1 loses a link.
source "$(dirname "$0")/../lib/common.sh"

run_step run_cli local up --shards 16 --memory 400MiB --lag-limit 5s --fault-controls --witness
wait_until run_cli status --check
for node_id in 1 2 3; do
	run_step send_http_request $node_id /debug/faults --fail -X PUT -d "{\"drop_to\":[$((node_id + 3))],\"drop_from\":[$((node_id + 3))]}"
	! is_control_run || break
done
sleep 10
run_cli status
poll_until 15 run_cli put --timeout 2s marker value || report_failure "writes are refused 25 s after three of nine links failed: $(get_last_line)"
report_success "writes continue"
