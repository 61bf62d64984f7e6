#!/usr/bin/env bash
# A snapshot of a one-replica standby is open while a node is down for longer than rereplication_delay.
# The node returns with its disk, and restarts again before a checkpoint is due. The control turns the evacuation off.
source "$(dirname "$0")/../lib/common.sh" || exit 2

row_count=200
scan_snapshot() {
	send_http_request 2 /v1/KeyValue/Scan --header 'Content-Type: application/json' --data "{\"range\":{\"end\":\"eg==\"},\"readPoint\":$read_point}" >"$directory/scan.json"
	jq --exit-status ".rows | length == $row_count" "$directory/scan.json" >/dev/null || { jq --compact-output '.message // (.rows | length)' "$directory/scan.json"; return 1; }
}
has_moved_replicas() { run_cli status | grep 'rereplicate succeeded'; }

rereplication_delay=2s
! is_control_run || rereplication_delay=0s
run_step run_cli local up --shards 6 --standby-nodes 3 --primary-nodes 1 --memory 512MiB --rereplication-delay "$rereplication_delay"
wait_until run_cli status --check
generate_rows "$row_count" >"$directory/rows.jsonl"
run_step run_cli import "$directory/rows.jsonl"
# The scan ends before the key z.
run_step run_cli put z value
wait_until has_value z value --standby
run_step send_http_request 2 /v1/KeyValue/PinSnapshot --fail-with-body --header 'Content-Type: application/json' --data '{"readPoint":{"standby":true},"ttlMs":"600000"}'
read_point=$(jq --compact-output .read_point "$directory/step.log")
wait_until scan_snapshot
# A node logs its pins without waiting for the write. The cut passes this commit only after later writes to every standby log.
run_step run_cli put later value
wait_until has_value later value --standby

run_step run_cli local kill 4
is_control_run || poll_until 60 has_moved_replicas || report_setup_error "the replicas of node 4 have not moved"
run_step run_cli local restart 4
check_step "the returned node does not serve the snapshot" poll_until 30 scan_snapshot
run_step run_cli local restart 4
check_step "the restart of the returned node has ended the snapshot" poll_until 30 scan_snapshot
report_success "the snapshot still has its $row_count rows"
