#!/usr/bin/env bash
# The three nodes of shard 0 are restored from copies that predate a cross-shard commit. The nodes 4 and 5 keep running.
# The site has no standby. With WITH_STANDBY=1 it has one that is down, and the operator runs `standby suspend`.
# CONTROL=1 takes the copies after the commit.
# expected-failure: ^FAIL: [0-9]+ of the 64 rows of one transaction exist, and status
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

copy_disks() {
	local node
	run_step run_cli local kill 1 2 3
	for node in 1 2 3; do run_step cp -a "$cluster/data/node-$node" "$directory/saved-node-$node"; done
	run_step run_cli local restart 1 2 3
	poll_until 60 run_cli verify || report_setup_error "verify fails after the restart"
}
count_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && awk '/accepted/ { count++ } END { print count + 0 }' "$directory/rows"; }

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
[ "${WITH_STANDBY:-0}" = 0 ] || poll_until 30 run_cli standby suspend --allow-unreported-loss || report_success "standby suspend refuses: $(get_last_line)"
poll_until 40 count_rows || report_success "the site serves no scan"
# The first reads can get a timestamp below the commit from the restored control group.
sleep 10
wait_until count_rows
row_count=$(get_last_line)
poll_until 10 run_cli status --check
[[ $row_count == 0 || $row_count == 64 ]] || report_failure "$row_count of the 64 rows of one transaction exist, and status --check prints: $(get_last_line)"
report_success "$row_count of the 64 rows exist"
