#!/usr/bin/env bash
# The primary's disks are copied one after the other, with a cross-shard commit in between. After a switchover and
# a switch back, the copies are restored, and the operator tries to keep the primary's history.
# CONTROL=1 leaves out the switchovers.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_history.sh" || exit 2
cli_timeout_seconds=90

copy_disks() {
	local node
	run_step run_cli local kill "$@"
	for node; do run_step cp -a "$cluster/data/node-$node" "$directory/saved-node-$node"; done
	run_step run_cli local restart "$@"
	poll_until 60 run_cli verify || report_setup_error "verify fails after the restart"
}
count_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && awk '/accepted/ { count++ } END { print count + 0 }' "$directory/rows"; }

# Shard 0 is on the nodes 1, 2 and 3.
run_step run_cli local up --memory 512MiB --shards 5 --primary-nodes 5 --standby-replicas 3
copy_disks 1 2 3
seq --format 'put order/%g accepted' 64 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
wait_until run_cli verify
copy_disks 4 5
if ! is_control_run; then
	run_step run_switchover
	run_step run_switchover
fi
wait_until run_cli put marker value
wait_until has_value marker value --standby

run_step run_cli local kill east
for node in 1 2 3 4 5; do
	run_step rm -r "$cluster/data/node-$node"
	run_step cp -a "$directory/saved-node-$node" "$cluster/data/node-$node"
done
run_step run_cli local restart east
replace_primary east west
poll_until 60 count_rows || report_setup_error "the standby serves no scan after promote"
[ "$(get_last_line)" = 64 ] || report_failure "$(get_last_line) of the 64 rows of a confirmed transaction exist"
report_success "the primary refuses its promotion, and the standby has all 64 rows"
