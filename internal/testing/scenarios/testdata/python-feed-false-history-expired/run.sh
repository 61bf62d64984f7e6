#!/usr/bin/env bash
# A refilled standby lacks a feed's position, the link is cut, and the primary, which has the position, has no free feed for 15 s.
# With CONTROL=1, the primary has a free feed.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1 --witness --lag-limit 5m
run_step run_cli put first value
run_step run_cli put second value
sleep 1
run_step run_cli watch --since 1h --until 0s
token=$(head -n 1 "$directory/step.log" | jq --raw-output .token)
# The rows make the primary checkpoint, so the standby's refill copies tables.
generate_rows 400000 >"$directory/rows.jsonl"
cli_timeout_seconds=90 run_step run_cli import "$directory/rows.jsonl"
run_step run_cli local wipe west
run_step run_cli local restart west
run_step run_cli put marker value
poll_until 60 has_value marker value --standby || report_setup_error "the standby was not refilled"
run_step run_cli local link --cut
start_python_probe "$token" "$binary" "${CONTROL:-0}"
wait_for_probe_exit
report_success "$(get_last_line)"
