#!/usr/bin/env bash
# A failover loses a commit, and west calls its outcome permanently unknown. West then fails before the rejoin, and east continues alone.
# No outcome may follow the `permanent` error. With CONTROL=1, west remains the primary.
# expected-failure: east reports the commit after the failback
source "$(dirname "$0")/../lib/common.sh" || exit 2
resolve_on() { send_http_request "$1" /v1/KeyValue/Resolve --data "{\"request\": $request}"; }
has_final_answer() { resolve_on "$1" | jq --exit-status --compact-output 'select(.committed or .details[0].permanent)'; }

run_step run_cli local up --shards 2 --memory 256MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli put marker value
wait_until has_value marker value --standby
run_step run_cli local link --cut
request=$(send_http_request 1 /v1/KeyValue/Begin --data '{}' |
	jq --compact-output '{transaction_id, read_point: {timeline: .read_point.timeline}, mutations: [{kind: "PUT", key: "YQ==", value: "YQ=="}]}')
run_step send_http_request 1 /v1/KeyValue/Commit --fail --data "$request"
run_step run_cli local kill east
run_step run_cli promote --force --allow-unreported-loss --site west
wait_until has_final_answer 2
get_last_line | grep -q '"permanent":true' || report_setup_error "the failover has not lost the commit"
primary_node=2
if ! is_control_run; then
	run_step run_cli local kill west
	run_step run_cli local restart east
	run_step run_cli standby suspend --allow-unreported-loss
	primary_node=1
fi
wait_until has_final_answer "$primary_node"
get_last_line | grep -q '"permanent":true' || report_failure "west has called the outcome permanently unknown, and east reports the commit after the failback"
report_success "the outcome has stayed unknown"
