#!/usr/bin/env bash
# Pairs of different requests share a transaction ID and commit on different shards at one timestamp. `plimsoll watch` prints
# over 128 transactions from one batch, and is resumed from the line of a pair's first transaction. CONTROL=1 gives each request its own ID.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --memory 512MiB --shards 2 --primary-nodes 1 --no-standby
run_step run_cli put marker value
start_token=$(run_cli watch --snapshot --until 0s | tail -n 1 | jq --raw-output .token)
start_probe
wait_for_probe_exit
sleep 1
run_cli watch --resume "$start_token" --until 0s >"$directory/feed.jsonl" || report_setup_error "watch failed"
line_count=$(wc --lines <"$directory/feed.jsonl")
[ "$line_count" = 400 ] || report_setup_error "the feed has $line_count lines, expected 400"
for line_number in 1 2 127 128 129 130 131 200 201 257 258 399; do
	token=$(sed --quiet "${line_number}p" "$directory/feed.jsonl" | jq --raw-output .token)
	resumed_count=$(run_cli watch --resume "$token" --until 0s | wc --lines)
	[ "$resumed_count" = $((line_count - line_number)) ] || record_failure "--resume after line $line_number printed $resumed_count of $((line_count - line_number)) transactions"
done
report_result "each token continued after its line"
