#!/usr/bin/env bash
# Node 1 is down with the only copy of commits, because the other disks were reverted in place. Its replicas are rebuilt on the
# other nodes, the log is truncated, and the sites switch over. Node 1 then returns intact. CONTROL=1 leaves out the switchover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory"/../lib/disk_snapshots.sh || exit 2

is_start_expired() { run_cli watch --since 2000-01-01T00:00:00Z --prefix none --until 0s 2>&1 | grep -q 'older than the change history'; }
is_commit_kept() { has_value order/1 accepted || run_cli reconcile export | grep --quiet order/1; }

run_step run_cli local up --memory 512MiB --shards 1 --primary-nodes 4 --standby-nodes 1 --rereplication-delay 8s
run_step run_cli put first accepted
wait_until has_value first accepted --standby
run_step run_cli local link --cut
sleep 0.5
run_step run_cli local pause 2 3 4
save_disks 2 3 4
run_step run_cli local resume 2 3 4
run_step run_cli put order/1 accepted --timeout 5s
sleep 1
run_step run_cli local kill east west
revert_disks 2 3 4
run_step sed -i 's/^log_retention = .*/log_retention = "1MiB"/' "$cluster/plimsoll.toml"
run_step run_cli local link --heal
run_step run_cli local restart 2 3 4 west
run_step run_cli put order/2 accepted --timeout 25s
! has_value order/1 accepted 2>/dev/null || report_setup_error "order/1 has survived the rollback"
sleep 12
generate_rows 200000 >"$directory/rows.jsonl"
for _ in $(seq 5); do
	cli_timeout_seconds=60 run_step run_cli import "$directory/rows.jsonl"
done
# The log is truncated only after the next checkpoint.
poll_until 90 is_start_expired || report_setup_error "the log still has its start"
# A leader remembers the terms of deleted entries until it restarts.
for node in 2 3 4; do run_step run_cli local restart "$node"; done
sleep 2

is_control_run || run_step run_switchover --allow-fewer-replicas
run_step run_cli local restart 1
poll_until 20 is_commit_kept || report_failure "the commit that only node 1 had is neither live nor exported: $(grep -ho 'deleting a replica.*' "$cluster"/logs/*1.log)"
report_success "the commit is live or exported"
