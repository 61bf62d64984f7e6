#!/usr/bin/env bash
# A standby has five nodes and one replica, and the deployment has no witness. Its three control nodes get empty disks. Nodes 7 and 8 keep the only replicas
# of their shards, so the replaced machines could not be promoted, and east must go on serving. CONTROL=1 empties nodes 5, 6 and 7.
# expected-failure: the deployment does not recover
source "$(dirname "$0")/../lib/common.sh" || exit 2
replaced_nodes=(4 5 6)
! is_control_run || replaced_nodes=(5 6 7)
run_step run_cli local up --memory 256MiB --shards 10 --standby-nodes 5 --lag-limit 3s
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
wait_until run_cli verify
run_step run_cli local wipe "${replaced_nodes[@]}"
run_step run_cli local restart "${replaced_nodes[@]}"
check_step "the deployment does not recover" poll_until 40 run_cli status --check
check_step "east accepts no write" run_cli put order/1 shipped
report_success "the standby was refilled without a command"
