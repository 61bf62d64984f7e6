#!/usr/bin/env bash
# The disks of a site without a standby are copied one after the other, with a cross-shard commit in between. All copies are restored.
# CONTROL=1 takes all copies after the commit.
# expected-failure: ^FAIL: [0-9]+ of the 64 rows of one transaction exist
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

copy_disks() {
	local node
	run_step run_cli local kill "$@"
	for node; do run_step cp -a "$cluster/data/node-$node" "$directory/saved-node-$node"; done
	run_step run_cli local restart "$@"
	poll_until 60 run_cli verify || report_setup_error "verify fails after the restart"
}
count_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && awk '/accepted/ { count++ } END { print count + 0 }' "$directory/rows"; }
has_partial_transaction() { count_rows | grep --invert-match --line-regexp -e 0 -e 64; }

# Shard 0 is on the nodes 1, 2 and 3.
run_step run_cli local up --memory 512MiB --shards 5 --primary-nodes 5 --no-standby
is_control_run || copy_disks 1 2 3
seq --format 'put order/%g accepted' 64 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
wait_until run_cli verify
! is_control_run || copy_disks 1 2 3
copy_disks 4 5

run_step run_cli local kill east
for node in 1 2 3 4 5; do
	run_step rm -r "$cluster/data/node-$node"
	run_step cp -a "$directory/saved-node-$node" "$cluster/data/node-$node"
done
run_step run_cli local restart east
poll_until 60 count_rows || report_setup_error "the site serves no scan"
# The first reads can get a timestamp below the commit from the restored control group.
! poll_until 20 has_partial_transaction || report_failure "$(get_last_line) of the 64 rows of one transaction exist"
report_success "the transaction is whole"
