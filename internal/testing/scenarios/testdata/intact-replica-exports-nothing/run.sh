#!/usr/bin/env bash
# The disks of nodes 2 and 3 are reverted in place, and an operator lets them commit while node 1 is down. Node 1 then returns with the only copy of a commit.
# CONTROL=1 does not revert the disks.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2

is_commit_kept() { has_value order/1 accepted || run_cli reconcile export | grep --quiet order/1; }

run_step run_cli local up --memory 512MiB --shards 1 --no-standby
run_step run_cli local kill 2 3
save_disks 2 3
run_step run_cli local restart 2 3
run_step run_cli put order/1 accepted --timeout 25s
wait_until run_cli verify
run_step run_cli local kill east
is_control_run || revert_disks 2 3
run_step run_cli local restart 2 3
override_start_wait 2
run_step run_cli put order/2 accepted --timeout 25s

run_step run_cli local restart 1
poll_until 60 run_cli verify || report_setup_error "the replicas have not converged"
run_step run_cli reconcile export
poll_until 15 is_commit_kept || report_failure "the commit that only node 1 had is neither live nor in the reconciliation log"
report_success "the commit is live or exported"
