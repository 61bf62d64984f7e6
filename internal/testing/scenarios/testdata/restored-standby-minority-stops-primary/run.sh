#!/usr/bin/env bash
# A standby has five nodes and one replica, and the deployment has no witness. Two of its five disks, both of control nodes, are restored from copies.
# The other three nodes have the only replicas of their shards, and east must go on serving. CONTROL=1 restores nodes 7 and 8.
# expected-failure: east has stopped
source "$(dirname "$0")/../lib/common.sh" || exit 2
restored_nodes=(4 5)
! is_control_run || restored_nodes=(7 8)
run_step run_cli local up --memory 256MiB --shards 10 --standby-nodes 5 --lag-limit 3s
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
wait_until run_cli verify
run_step run_cli local kill "${restored_nodes[@]}"
for node in "${restored_nodes[@]}"; do
	run_step cp -a "$cluster/data/node-$node" "$directory/copy"
	run_step rm -r "$cluster/data/node-$node"
	run_step mv "$directory/copy" "$cluster/data/node-$node"
done
run_step run_cli local restart "${restored_nodes[@]}"
sleep 4
poll_until 20 has_value order/1 accepted || report_failure "east has stopped: $(run_cli status | grep -m 1 'site east refuses')"
check_step "east accepts no write" poll_until 20 run_cli put order/1 shipped
report_success "east serves without a command"
