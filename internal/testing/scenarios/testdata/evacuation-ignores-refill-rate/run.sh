#!/usr/bin/env bash
# Node 6 of a one-copy standby dies, and its shard of 40 MB is refilled on another node, with a refill_rate of 512 KiB/s on a link of 4 MB/s.
# CONTROL=1 starts node 6 with an empty disk, so that it refills the same shard itself.
# expected-failure: the refill takes
source "$(dirname "$0")/../lib/common.sh" || exit 2
rate_bytes=$((512 << 10))
get_delivered_bytes() { run_cli local link --output json | jq --exit-status .east_to_west_bytes; }
# An empty replica may first receive commits from the change stream, to which refill_rate does not apply.
is_fetching_rows() { grep 'before its removed replica is given up' "$cluster"/logs/node-{4,5}.log || run_cli status | grep 'is refilling.*[kM]B received'; }
# The hash tag selects shard 2, which is on node 6.
head -c $((10000 * 3000)) /dev/urandom | base64 -w 4000 | awk '{ printf "{\"key\":\"document/{a}/%d\",\"value\":\"%s\"}\n", NR, $0 }' >"$directory/documents.jsonl"
rereplication_delay=3s
! is_control_run || rereplication_delay=0s

run_step run_cli local up --memory 256MiB --shards 3 --rereplication-delay $rereplication_delay --refill-rate 512KiB
cli_timeout_seconds=60 run_step run_cli import "$directory/documents.jsonl"
wait_until run_cli verify
run_step run_cli local link --bandwidth 4MB
if is_control_run; then
	run_step run_cli local wipe 6
	run_step run_cli local restart 6
else
	run_step run_cli local kill 6
fi
wait_until is_fetching_rows
# The measurement omits the refill's first seconds.
sleep 3
start_bytes=$(get_delivered_bytes) start_milliseconds=$(date +%s%3N)
sleep 5
measured_rate=$((($(get_delivered_bytes) - start_bytes) * 1000 / ($(date +%s%3N) - start_milliseconds)))
((measured_rate < 2 * rate_bytes)) || report_failure "the refill takes $measured_rate bytes per second, with a refill_rate of $rate_bytes"
report_success "the refill takes $measured_rate bytes per second"
