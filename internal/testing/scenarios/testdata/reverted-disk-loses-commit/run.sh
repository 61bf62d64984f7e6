#!/usr/bin/env bash
# Nodes 1 and 2 acknowledge a commit. Node 2's disk is reverted in place, and it starts beside node 3 while node 1 is down.
# CONTROL=1 does not revert the disk.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2

run_step run_cli local up --memory 512MiB --shards 1 --standby-nodes 1
run_step run_cli put order/1 accepted
wait_until run_cli verify
run_step run_cli local kill 2 3
save_disks 2
run_step run_cli local restart 2
run_step run_cli put order/1 cancelled --timeout 25s
run_step run_cli local kill 1 2
is_control_run || revert_disks 2
run_step run_cli local restart 2 3

poll_until 10 run_cli get order/1 --timeout 2s
[ "$(get_last_line)" != accepted ] || report_failure "a read returned the value from before an acknowledged commit"
is_control_run || check_step "node 2 has not noticed the revert" grep 'has been reverted' "$cluster/logs/node-2.log"
run_step run_cli local restart 1
check_step "the commit is lost" poll_until 20 has_value order/1 cancelled

# The same without the other site, so that no reachable observer knows.
wait_until is_primary_replicated
run_step run_cli local kill 2 3 west
save_disks 2
run_step run_cli local restart 2
override_start_wait 2
run_step run_cli put order/1 refunded --timeout 25s
run_step run_cli local kill 1 2
is_control_run || revert_disks 2
run_step run_cli local restart 2 3
! run_cli get order/1 --timeout 3s || report_failure "nodes that nobody has vouched for answered a read"
names_observers() { run_cli status | grep 'waits for node 1,4'; }
check_step "status does not name the awaited nodes" names_observers
run_step run_cli local restart 1 west
check_step "the second commit is lost" poll_until 20 has_value order/1 refunded
report_success "both commits survived"
