#!/usr/bin/env bash
# A primary node restarts while the link is cut, so it cannot measure the lag, and then regains its leaderships.
# The other nodes are far below the lag limit. CONTROL=1 restarts the node before the cut.
source "$(dirname "$0")/../lib/common.sh" || exit 2

is_node_leading() { run_cli status --output json | jq --exit-status 'any(.sites[] | select(.site == "east") | .shards[]; .leader == 3)'; }

run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1 --lag-limit 5m
if is_control_run; then
	run_step run_cli local restart 3
	wait_until send_http_request 3 /v1/keys/marker --fail --request PUT --data value
	run_step run_cli local link --cut
else
	run_step run_cli local link --cut
	run_step run_cli local restart 3
fi
wait_until is_node_leading
for index in $(seq 16); do
	check_step "the put of key/$index failed" run_cli put --timeout 10s "key/$index" value
done
report_result "all puts have committed"
