#!/usr/bin/env bash
# The primary is restored from copies that lack a confirmed commit, and continues without its standby. After the runbook's
# "Repair lost history", `apply --all` must skip the entries that never saw that commit. CONTROL=1 initializes the primary in place of the restore.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 2
run_step run_cli txn 'put order/1 open' 'put order/2 open'
run_step run_cli verify
run_step run_cli local kill east
for node in 1 2 3; do run_step cp -a "$cluster/data/node-$node" "$directory/copy-$node"; done
run_step run_cli local restart east
wait_until run_cli txn 'put order/1 cancelled' 'delete order/2' 'put invoice/1 first'
wait_until has_value invoice/1 first --standby
sleep 1
run_step run_cli local link --cut
run_step run_cli local wipe east
for node in 1 2 3; do
	if is_control_run; then run_step run_cli init --node $node; else rm -rf "$cluster/data/node-$node" && run_step cp -a "$directory/copy-$node" "$cluster/data/node-$node"; fi
done
run_step run_cli local restart east
run_step run_cli standby suspend --allow-unreported-loss
wait_until run_cli txn 'if-absent invoice/1' 'put invoice/1 second'
run_step run_cli put order/1 shipped
run_step run_cli put order/2 shipped
run_step run_cli local link --heal
has_lost_history() { run_cli status | grep 'the primary has lost commits'; }
wait_until has_lost_history
run_step run_cli promote --force
run_step run_cli rejoin --site east
run_cli reconcile export | jq --compact-output '{conditional, mutations}'
apply_pending_entries --include-inserts 2>&1 | cut -c1-200
run_cli export
has_value invoice/1 first || record_failure "a transaction with if-absent invoice/1 has overwritten that confirmed row"
has_value order/1 cancelled || record_failure "the confirmed write of order/1 is undone without --overwrite"
! has_value order/2 shipped 2>/dev/null || record_failure "the confirmed deletion of order/2 is undone without --overwrite"
report_result "apply --all has kept the confirmed commit"
