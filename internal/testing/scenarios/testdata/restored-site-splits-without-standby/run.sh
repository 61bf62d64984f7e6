#!/usr/bin/env bash
# The disks of a site without a standby are copied one after the other, with a cross-shard commit in between. All copies are restored.
# CONTROL=1 takes all copies after the commit.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/disk_snapshots.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2
cli_timeout_seconds=90

copy_disks() {
	local node
	run_step run_cli local kill "$@"
	for node; do run_step cp -a "$cluster/data/node-$node" "$directory/saved-node-$node"; done
	run_step run_cli local restart "$@"
	poll_until 60 is_primary_replicated || report_setup_error "some replicas are behind after the restart"
}
count_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && awk '/accepted/ { count++ } END { print count + 0 }' "$directory/rows"; }
is_waiver_refused() { run_cli standby suspend --dry-run 2>&1 | grep 'different ages.*site detach'; }
is_served_or_refused() { count_rows || is_waiver_refused; }

standby_flag=--no-standby
! "${has_standby:=false}" || standby_flag=--standby-nodes=1
# Shard 0 is on the nodes 1, 2 and 3.
run_step run_cli local up --memory 512MiB --shards 5 --primary-nodes 5 "$standby_flag"
if "$has_standby"; then
	run_step run_cli standby suspend
	run_step run_cli local kill west
fi
is_control_run || copy_disks 1 2 3
seq --format 'put order/%g accepted' 64 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
wait_until is_primary_replicated
! is_control_run || copy_disks 1 2 3
copy_disks 4 5

run_step run_cli local kill east
for node in 1 2 3 4 5; do
	run_step rm -r "$cluster/data/node-$node"
	run_step cp -a "$directory/saved-node-$node" "$cluster/data/node-$node"
done
run_step run_cli local restart east
! "$has_standby" || run_step run_cli local restart west
if is_control_run && ! "$has_standby"; then override_for_single_site; fi
poll_until 60 is_served_or_refused || report_failure "the site neither serves a scan nor says why"
if is_control_run; then
	[ "$(get_last_line)" = 64 ] || report_failure "the first scan of whole copies does not return the 64 rows: $(get_last_line)"
	report_success "the transaction is whole"
fi
"$has_standby" || ! run_cli standby suspend --allow-unreported-loss >"$directory/step.log" 2>&1 || report_failure "the override accepts shards of different ages"
! poll_until 20 count_rows || report_failure "$(get_last_line) of the 64 rows of one transaction exist"
is_status_failing || report_failure "status --check passes"
# The copy of the control group predates the epoch of the commit.
check_detached_transaction order/ 64
report_success "the site serves only after site detach"
