#!/usr/bin/env bash
# Node 3 is cut off while nodes 1 and 2 commit, and the standby confirms that commit. Behind a cut link, node 1 is restored from a copy,
# node 3 returns, and node 2 is initialized again. The site must serve nothing until the standby has checked it.
# With CONTROL=1, node 2 keeps its disk.
source "$(dirname "$0")/../lib/common.sh" || exit 2

set_faults() { run_step send_http_request "$1" /debug/faults --fail --request PUT --data "$2"; }
copy_disk() {
	run_step run_cli local kill "$1"
	run_step cp -a "$cluster/data/node-$1" "$directory/copy-$1"
	run_step run_cli local restart "$1"
}
restore_disk() {
	run_step rm -r "$cluster/data/node-$1"
	run_step mv "$directory/copy-$1" "$cluster/data/node-$1"
}
start_node() { cli_timeout_seconds=2 run_cli local restart "$1" >/dev/null 2>&1; wait_until send_http_request "$1" /metrics --fail; }

run_step run_cli local up --shards 1 --standby-nodes 1 --memory 400MiB --lag-limit 5m --fault-controls
run_step run_cli put order/1 accepted
wait_until run_cli verify
wait_until is_primary_replicated
set_faults 3 '{"drop_to":[1,2,4],"drop_from":[1,2,4]}'
wait_until run_cli put --timeout 3s marker value
copy_disk 1
wait_until run_cli put --timeout 3s order/1 cancelled
wait_until has_value order/1 cancelled --standby
run_step run_cli local link --cut

run_step run_cli local kill 1
restore_disk 1
start_node 1
sleep 1
run_step run_cli local kill 2
set_faults 3 '{}'
sleep 2
is_control_run || { run_step rm -r "$cluster/data/node-2"; run_step run_cli init --node 2; }
start_node 2

poll_until 15 run_cli_in_site east get --timeout 2s order/1
value=$(get_last_line)
run_cli_in_site east put --timeout 5s order/2 accepted && is_acknowledged=yes || is_acknowledged=no
[ "$value" != accepted ] || report_failure "the primary has returned the value from before a confirmed commit; a new write is acknowledged: $is_acknowledged"
report_success "the read has returned: $value; a new write is acknowledged: $is_acknowledged"
