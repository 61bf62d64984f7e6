#!/usr/bin/env bash
# The three nodes of shard 0 are restored from copies that predate a cross-shard commit. The nodes 4 and 5 keep running.
# The site has no standby. With WITH_STANDBY=1 it has one that is down, and the operator runs `standby suspend`.
# CONTROL=1 takes the copies after the commit.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2
cli_timeout_seconds=90

copy_disks() {
	local node
	run_step run_cli local kill 1 2 3
	for node in 1 2 3; do run_step cp -a "$cluster/data/node-$node" "$directory/saved-node-$node"; done
	run_step run_cli local restart 1 2 3
	poll_until 60 run_cli verify || report_setup_error "verify fails after the restart"
}
count_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && awk '/accepted/ { count++ } END { print count + 0 }' "$directory/rows"; }
has_all_rows() { [ "$(count_rows)" = 64 ]; }
are_replicas_synchronized() { run_cli status --output json | jq --exit-status '.sites[] | select(.site == "east") | all(.shards[]; .synchronized | length == 3)'; }
is_waiver_refused() { run_cli standby suspend --allow-unreported-loss --dry-run 2>&1 | grep 'site detach'; }

standby_flag=--no-standby
[ "${WITH_STANDBY:-0}" = 0 ] || standby_flag=--standby-nodes=1
run_step run_cli local up --memory 512MiB --shards 5 --primary-nodes 5 "$standby_flag"
is_control_run || copy_disks
seq --format 'put order/%g accepted' 64 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
wait_until run_cli verify
! is_control_run || copy_disks

[ "${WITH_STANDBY:-0}" = 0 ] || run_step run_cli local kill west
run_step run_cli local kill 1 2 3
for node in 1 2 3; do
	run_step rm -r "$cluster/data/node-$node"
	run_step cp -a "$directory/saved-node-$node" "$cluster/data/node-$node"
done
run_step run_cli local restart 1 2 3
poll_until 60 is_waiver_refused || report_failure "standby suspend does not refuse to keep partial transactions: $(get_last_line)"
for node in ${replaced_nodes:-}; do
	poll_until 60 are_replicas_synchronized || report_setup_error "some replicas are behind before the replacement of node $node"
	run_step run_cli local wipe "$node"
	run_step run_cli local restart "$node"
	# The status may still list the replicas of the previous disk.
	sleep 5
done
! poll_until 10 count_rows || report_failure "the site serves $(get_last_line) of the 64 rows"
is_status_failing || report_failure "status --check passes"
! run_cli standby suspend --allow-unreported-loss >/dev/null 2>&1 || report_failure "the override keeps partial transactions"
check_detached_transaction order/ 64
! is_control_run || ((live_count == 64)) || report_failure "a current copy has lost rows"
report_success "the site serves only after site detach"
