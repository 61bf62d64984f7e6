#!/usr/bin/env bash
# A single site returns with an old copy of its disk, and issues the timestamps of its lost commits again. The retention
# then removes the backup's period with those commits. The operator passes the timestamp of one of them to restore and undo.
# With CONTROL=1, the retention removes nothing.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2
put_row() { run_cli put --output json "$@" | jq --raw-output --exit-status .commit_timestamp; }
# start_primary_backup RETENTION
start_primary_backup() {
	"$binary" --dir "$cluster" backup --continuous "$location" --standby=false --segment-interval 500ms --retention "$1" --shorten-retention 2>>"$directory/backup.log" &
	background_pid=$!
}
# has_new_period TIMESTAMP succeeds once the last of period_count periods starts after the gap, and ends above TIMESTAMP.
has_new_period() {
	run_cli restore "$location" --list --output json | jq --exit-status --argjson minimum "$1" --arg first_start "$first_start" --argjson count "$period_count" \
		'length == $count and (.[-1] | .start.time != $first_start and (.end.timestamp | tonumber) > $minimum)'
}
# write_past_timestamp TIMESTAMP commits in nearly every epoch, until a commit is above TIMESTAMP.
write_past_timestamp() {
	timeout 60 "$python" -c '
import sys, plimsoll
db = plimsoll.Client(sys.argv[1])
while db.put(b"other", b"value").commit_timestamp <= int(sys.argv[2]): pass' "$(list_endpoints)" "$1"
}
# require_refusal ARGUMENT... runs a command that must refuse the lost commit's timestamp, whichever commits the new history has.
require_refusal() {
	! run_cli "$@" >"$directory/step.log" 2>&1 || report_failure "$1 takes another history for the lost commit $timestamp: $(get_last_line)"
	grep -qE "is ambiguous|does not cover" "$directory/step.log" || report_failure "$1 does not recognize $timestamp as lost: $(get_last_line)"
}
retention=1s period_count=1
! is_control_run || retention=1h period_count=2

run_step run_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 400MiB
run_step put_row shipment/1 booked
start_primary_backup 1h
wait_until run_cli restore "$location" --list --output json
first_start=$(jq --raw-output '.[0].start.time' "$directory/step.log")
run_step run_cli local kill 1
save_disks 1
run_step run_cli local restart 1
# Epochs advance with time, so the next base starts below the lost commit.
sleep 6
run_step put_row shipment/1 shipped
timestamp=$(get_last_line)
wait_for_backup
stop_backup
run_step run_cli local kill 1
revert_disks 1
run_step run_cli local restart 1
start_primary_backup "$retention"
poll_until 60 has_new_period 0 || report_setup_error "the backup has no new period, or not $period_count periods"
# The short retention must not remove the start of the new period too.
stop_backup
start_primary_backup 1h
run_step write_past_timestamp "$timestamp"
poll_until 60 has_new_period "$timestamp" || report_setup_error "the backup has not reached timestamp $timestamp in $period_count periods"
require_refusal restore "$location" --dry-run --to "$(date_timestamp "$location" "$timestamp")"
require_refusal undo "$location" --prefix shipment/ --from "$(date_timestamp "$location" "$timestamp")" --to "$(date_timestamp "$location" "$timestamp")"
report_success "$(get_last_line)"
