#!/usr/bin/env bash
# After a switchover, a failover loses `put order/3 first`, and the new primary commits `put order/3 second`. The only replica of that key's shard
# is then restored from a copy of the time before the switchover, and the operator keeps the primary's history, so both commits are pending entries.
# `reconcile apply --all --overwrite` must leave "second". CONTROL=1 takes the copy after the failover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
# Node 3 has the shard of order/3.
copy_node() {
	run_step run_cli local pause 3
	run_step cp -a "$cluster/data/node-3" "$directory/copy"
	run_step run_cli local resume 3
}
put_replicated_row() {
	wait_until run_cli put "$1" "$2"
	wait_until has_value "$1" "$2" --standby
}
has_status_text() { run_cli status | grep -q "$1"; }
has_both_entries() { run_cli reconcile export 2>/dev/null | jq --exit-status --slurp 'map(.mutations[0].value) | contains(["first", "second"])'; }

run_step run_cli local up --shards 3 --memory 300MiB --primary-nodes 3 --primary-replicas 1 --standby-nodes 1
put_replicated_row order/3 initial
is_control_run || copy_node
wait_until run_cli switchover
put_replicated_row order/1 marker
run_step run_cli local link --cut
run_step run_cli put order/3 first
run_step run_cli local kill west
wait_until run_cli promote --force --site east
run_step run_cli local link --heal
run_step run_cli local restart west
wait_until run_cli rejoin --site west
! is_control_run || copy_node
put_replicated_row order/3 second

run_step run_cli local kill 3
run_step rm -r "$cluster/data/node-3"
run_step mv "$directory/copy" "$cluster/data/node-3"
run_step run_cli local restart 3
wait_until has_status_text 'the primary has lost commits'
wait_until run_cli promote --force --site east
wait_until has_both_entries
wait_until has_status_text 'Standby lag.*(limit'

run_cli reconcile list
run_step run_cli reconcile apply --all --overwrite
value=$(run_cli get order/3) || report_setup_error "get failed"
[ "$value" != initial ] || report_setup_error "no entry was applied"
[ "$value" = second ] || report_failure "order/3 is \"$value\" after reconcile apply --all --overwrite, but \"second\" was committed later"
report_success "the entries were applied in commit order"
