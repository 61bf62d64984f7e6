#!/usr/bin/env bash
# Node 3 is down, so nodes 1 and 2 have synced every acknowledged commit. Both crash under load. Node 2's disk is reverted in place,
# an operator lets nodes 2 and 3 go on, and node 1 returns intact. CONTROL=1 stops the load 2 s before the crash.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory"/../lib/disk_snapshots.sh || exit 2

run_step run_cli local up --memory 512MiB --shards 8 --no-standby
run_step run_cli local kill 2 3
save_disks 2
run_step run_cli local restart 2
override_start_wait 2
run_step run_cli put first accepted --timeout 25s
sleep 2
run_step write_node_list
process_ids=$(jq -r '.nodes[] | select(.id < 3) | .pid' "$directory/nodes.json")
! is_control_run || process_ids=
python3 "$script_directory/writer.py" "$(get_address 2 http_address)" 2 $process_ids | sort >"$directory/acknowledged"
sleep 2
run_cli local kill east >/dev/null 2>&1
[ "$(wc -l <"$directory/acknowledged")" -gt 10 ] || report_setup_error "too few commits were acknowledged"
revert_disks 2
run_step run_cli local restart 2 3
override_start_wait 2
run_step run_cli put later accepted --timeout 25s
run_step run_cli local restart 1
poll_until 60 run_cli verify || report_setup_error "the replicas have not converged"
has_all_commits() {
	{ run_cli export; run_cli reconcile export; } 2>/dev/null | grep -o 'order-[0-9]*-[0-9]*-end' | sort -u >"$directory/kept"
	comm -23 "$directory/acknowledged" "$directory/kept" >"$directory/missing"
	[ ! -s "$directory/missing" ]
}
poll_until 12 has_all_commits || report_failure "$(wc -l <"$directory/missing") of $(wc -l <"$directory/acknowledged") acknowledged commits that node 1 had synced are neither live nor exported: $(head -n 5 "$directory/missing" | xargs)"
report_success "all $(wc -l <"$directory/acknowledged") commits are live or exported"
