#!/usr/bin/env bash
# A failover loses `put order/1 first`, which becomes a pending entry in both sites. West then archives that period, and east is
# reverted in place to the time before the commit, and promoted with the override. West must export the entry.
# CONTROL=1 writes too little for a checkpoint, so west exports from memory.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
has_entry() { run_cli reconcile export 2>/dev/null | grep -c '"order/1"'; }
has_table() { compgen -G "$cluster/data/node-2/base/*/*.table"; }
write_padding() {
	head -c 1000000 /dev/zero | tr '\0' x >"$directory/value"
	until has_table >/dev/null; do
		((++padding_count < 500)) || report_setup_error "west has no table after $padding_count MB of writes"
		wait_until send_http_request 2 "/v1/keys/padding/$padding_count" --fail -X PUT --data-binary "@$directory/value"
	done
}
padding_count=0

run_step run_cli local up --shards 1 --memory 512MiB --primary-nodes 1 --standby-nodes 1
run_step run_switchover
wait_until run_cli put marker value
wait_until has_value marker value --standby
run_step run_cli local pause 1
save_disks 1
run_step run_cli local resume 1
run_step run_switchover
wait_until run_cli status --check
fail_over_and_rejoin 'put order/1 first'
wait_until run_cli put second-marker value
wait_until has_value second-marker value --standby
# The rejoined shard discards its lost batch once both sites have the entry.
sleep 3

run_step run_cli local kill 1 2
run_step run_cli local restart 2
run_step run_cli standby suspend --allow-unreported-loss
wait_until run_cli put order/2 second
is_control_run || write_padding
run_step run_cli local link --cut
revert_disks 1
run_step run_cli local restart 1
run_step run_cli_in_site east promote --force --site east --allow-unreported-loss
run_step run_cli local link --heal
cli_timeout_seconds=120 run_step run_cli rejoin --site west
poll_until 8 has_entry || has_value order/1 first ||
	report_failure "the acknowledged commit \"put order/1 first\" is neither in the data nor in the reconciliation log, although west had its pending entry"
report_success "west exported the pending entry after $padding_count MB of writes"
