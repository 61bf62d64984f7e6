#!/usr/bin/env bash
# A five-node primary fails with three of its disks, which held one shard and all control replicas. The runbook's `node recover` and
# `rejoin --lost` must export the lost commits of the shards that still have a majority. With CONTROL=1, one control replica survives.
source "$(dirname "$0")/../lib/common.sh"

lost_ids=1,2,3
! is_control_run || lost_ids=2,3,4
run_step run_cli local up --witness --shards 5 --memory 400MiB --primary-nodes 5 --standby-replicas 3
run_step run_cli put marker value
wait_until has_value marker value --standby
wait_until run_cli status --check
run_step run_cli local link --cut
for index in $(seq 12); do run_step run_cli put "order/$index" accepted; done
run_step run_cli local kill east
run_step run_cli local wipe ${lost_ids//,/ }
run_step run_cli promote --force --site west
run_step run_cli local link --heal
run_step run_cli local restart east
sleep 3
run_cli_in_site east node recover --lost $lost_ids --dry-run
cli_timeout_seconds=45 run_cli_in_site east node recover --lost $lost_ids --force >"$directory/recover.log" 2>&1
cat "$directory/recover.log"
run_cli rejoin --site east --lost $lost_ids >"$directory/rejoin.log" 2>&1 ||
	report_failure "east cannot rejoin, and the log has $(get_pending_count 2>/dev/null) entries. node recover: $(tail -n 1 "$directory/recover.log"); rejoin: $(tail -n 1 "$directory/rejoin.log")"
pending_count=$(get_pending_count)
[ "$pending_count" -gt 0 ] || report_failure "the rejoin exported none of the 12 lost commits"
report_success "east has rejoined, and exported $pending_count of the 12 lost commits"
