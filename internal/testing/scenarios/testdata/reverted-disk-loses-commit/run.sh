#!/usr/bin/env bash
# Nodes 1 and 2 acknowledge a commit. Node 2's disk is reverted in place, and it starts beside node 3 while node 1 is down.
# CONTROL=1 does not revert the disk.
# expected-failure: ^FAIL: a read returned the value from before an acknowledged commit$
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2

run_step run_cli local up --memory 512MiB --shards 1 --no-standby
run_step run_cli put order/1 accepted
wait_until run_cli verify
run_step run_cli local kill 2 3
save_disks 2
run_step run_cli local restart 2
run_step run_cli put order/1 cancelled --timeout 25s
run_step run_cli local kill 1 2
is_control_run || revert_disks 2
run_step run_cli local restart 2 3

# Waiting for node 1 is correct.
if ! poll_until 30 run_cli get order/1; then
	run_step run_cli local restart 1
	wait_until run_cli get order/1
fi
[ "$(get_last_line)" != accepted ] || report_failure "a read returned the value from before an acknowledged commit"
run_step has_value order/1 cancelled
report_success "the commit survived"
