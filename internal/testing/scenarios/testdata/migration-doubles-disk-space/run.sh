#!/usr/bin/env bash
# Measures the peak size of a node's tables during the migration, under one write per second and without snapshots.
# CONTROL=1 stays with the first release.
source "$(dirname "$0")/../lib/common.sh" || exit 2

previous_binary=$directory/plimsoll-previous
build_release 4d6bfe6 "$previous_binary"
import_binary=$directory/plimsoll-cf0baf1d
build_release cf0baf1d "$import_binary"
get_table_megabytes() { du -sm "$cluster/data/node-1/base" 2>/dev/null | cut -f 1; }
has_checkpointed() { [ "$(get_table_megabytes)" -ge 280 ]; }

binary=$previous_binary run_step run_cli local up --shards "${SHARD_COUNT:-64}" --memory 512MiB --primary-nodes 1 --no-standby
head -c 300000000 /dev/urandom | base64 -w 4000 | awk '{ printf "{\"key\":\"row/%07d\",\"value_base64\":\"%s\"}\n", NR, $0 }' >"$directory/rows.jsonl"
binary=$import_binary cli_timeout_seconds=120 run_step run_cli import "$directory/rows.jsonl"
poll_until 90 has_checkpointed || report_setup_error "the rows did not reach the tables"
initial_megabytes=$(get_table_megabytes) peak_megabytes=0
is_control_run || run_step run_cli local restart 1
wait_until run_cli status --check
for index in $(seq 80); do
	run_step run_cli put "order/$index" accepted
	megabytes=$(get_table_megabytes)
	peak_megabytes=$((megabytes > peak_megabytes ? megabytes : peak_megabytes))
	sleep 1
done
summary="the tables grew from $initial_megabytes MiB to a peak of $peak_megabytes MiB"
[ $((peak_megabytes * 100)) -le $((initial_megabytes * 125)) ] || report_failure "$summary, expected at most a fifth more"
report_success "$summary"
