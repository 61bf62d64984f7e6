#!/usr/bin/env bash
# One site is down, and only the control leader of the other site loses its link to the witness. CONTROL=1 cuts the link of a follower.
# expected-failure: two of its three nodes reach the witness
source "$(dirname "$0")/../lib/common.sh" || exit 2
witness_id=65536

start_cluster() {
	run_step run_cli local up --memory 256MiB --shards 4 --standby-replicas 3 --witness --auto-suspend-delay 2s --auto-failover-delay 2s --fault-controls
	run_step run_cli put order/1 accepted
	wait_until has_value order/1 accepted --standby
	wait_until is_armed
}
is_armed() { run_cli status --output json | jq --exit-status '.healthy and (.sites[] | select(.site == "west") | .auto_failover.armed)'; }
is_suspended() { run_cli status --output json | jq --exit-status '.sites[] | select(.site == "east") | .standby.limit_lifted_reason != ""'; }
# cut_witness_link SITE drops the messages between one node of SITE and the witness.
cut_witness_link() {
	local filter=.control_leader node_id
	! is_control_run || filter='.control_leader as $leader | [.nodes[].id | select(. != $leader)][0]'
	node_id=$(run_cli status --output json | jq --exit-status ".sites[] | select(.site == \"$1\") | $filter") || report_setup_error "site $1 has no control leader"
	run_step send_http_request "$node_id" /debug/faults --fail --request PUT --data "{\"drop_to\": [$witness_id], \"drop_from\": [$witness_id]}"
}

start_cluster
run_step run_cli local kill west
wait_until is_suspended
run_step run_cli put order/1 shipped
cut_witness_link east
# The last lease of the witness lasts 2.5 s.
sleep 3
poll_until 20 run_cli get --timeout 3s order/1 || record_failure "the primary serves no read, although two of its three nodes reach the witness"
delete_cluster

start_cluster
cut_witness_link west
run_step run_cli local kill east
poll_until 20 run_cli put --timeout 3s order/1 shipped || record_failure "the standby does not take over, although two of its three nodes reach the witness"
report_result "each site continues through the nodes that reach the witness"
