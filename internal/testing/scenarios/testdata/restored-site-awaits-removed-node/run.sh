#!/usr/bin/env bash
# Node 5 is added, removed and stopped. The stopped primary's data directories are then replaced by copies, and it starts.
# It must not wait for the removed node. With CONTROL=1, node 5 never exists.
# expected-failure: has served no read.* waits for nodes \[5\]
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1
run_step run_cli put order/1 accepted
if ! is_control_run; then
	run_step run_cli local add east
	run_step run_cli node add 5
	run_step run_cli node remove 5
	run_step run_cli local kill 5
fi
wait_until run_cli verify
sleep 2
run_step run_cli local kill 1 2 3
for node in 1 2 3; do
	run_step cp -a "$cluster/data/node-$node" "$directory/copy"
	run_step rm -r "$cluster/data/node-$node"
	run_step mv "$directory/copy" "$cluster/data/node-$node"
done
run_step run_cli local restart 1 2 3
poll_until 20 has_value order/1 accepted || report_failure "the primary has served no read for 20 s: $(run_cli status | grep --max-count 1 'waits for')"
report_success "the primary serves"
