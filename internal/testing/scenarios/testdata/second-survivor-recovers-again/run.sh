#!/usr/bin/env bash
# With five replicas, one `node recover --lost 3,4,5` continues the groups from node 1. The lost nodes start with empty disks and
# become voters. Within 10 s of the command, the nodes 1 and 2 are cut off for 8 s, and the majority acknowledges a write.
# CONTROL=1 lets the order expire before the partition.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

set_faults() {
	local node
	for node in 1 2; do run_step send_http_request $node /debug/faults --fail --request PUT --data "$1"; done
}

run_step run_cli local up --memory 512MiB --shards 2 --primary-nodes 5 --primary-replicas 5 --fault-controls --no-standby
wait_until run_cli status --check
# Node 1 becomes the best survivor of both shards.
run_step run_cli local kill 2
sleep 2
wait_until run_cli put order old
sleep 1
run_step run_cli local wipe 3 4 5
run_step run_cli local restart 2
sleep 1
run_step run_cli node recover --lost 3,4,5 --force --allow-unreported-loss
run_step run_cli local restart 3 4 5
wait_until run_cli status --check
sleep 1
! is_control_run || sleep 11
set_faults '{"drop_to":[3,4,5],"drop_from":[3,4,5]}'
wait_until send_http_request 3 /v1/keys/order --fail --max-time 2 --request PUT --data new
sleep 8
set_faults '{}'
sleep 8
wait_until run_cli get order
[ "$(get_last_line)" = new ] || report_failure "the acknowledged write has been rolled back: the key has '$(get_last_line)', and the log has $(get_pending_count) pending entries"
report_success "the acknowledged write is live after the partition"
