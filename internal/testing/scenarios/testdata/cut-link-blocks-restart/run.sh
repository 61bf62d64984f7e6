#!/usr/bin/env bash
# In a single site of three, the link between nodes 1 and 2 fails, and node 3 forwards their messages. Node 1 then restarts.
# No node is dead, so it must serve again. With CONTROL=1, node 1 keeps running.
# expected-failure: node 1 is not ready
source "$(dirname "$0")/../lib/common.sh" || exit 2

is_link_forwarded() { run_cli status | grep --ignore-case forward; }

run_step run_cli local up --no-standby --shards 4 --memory 400MiB --fault-controls
wait_until run_cli status --check
run_step send_http_request 2 /debug/faults --fail --request PUT --data '{"drop_to":[1],"drop_from":[1]}'
wait_until is_link_forwarded
is_control_run || run_step run_cli local restart 1
poll_until 15 send_http_request 1 /readyz --fail ||
	report_failure "node 1 is not ready after 15 s: $(grep --only-matching --max-count 1 'the node neither votes.*' "$cluster/logs/node-1.log")"
report_success "node 1 is ready"
