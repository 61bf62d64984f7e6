#!/usr/bin/env bash
# A single site returns with an old copy of its disk, and issues the timestamps of its lost commits again. The retention
# then removes the backup's period with those commits. The operator restores to the timestamp of one of them.
# With CONTROL=1, the retention removes nothing.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
put_row() { run_cli put --output json "$@" | jq --raw-output --exit-status .commit_timestamp; }
# start_primary_backup RETENTION
start_primary_backup() {
	"$binary" --dir "$cluster" backup --continuous "$location" --standby=false --segment-interval 500ms --retention "$1" 2>>"$directory/backup.log" &
	background_pid=$!
}
# is_lost_timestamp_reached succeeds once the last period starts after the gap, and ends above the lost commit.
is_lost_timestamp_reached() {
	run_cli restore "$location" --list --output json | jq --exit-status --argjson lost "$timestamp" --arg first_start "$first_start" --argjson count "$period_count" \
		'length == $count and (.[-1] | .start.time != $first_start and (.end.timestamp | tonumber) > $lost)'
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
poll_until 60 is_lost_timestamp_reached || report_setup_error "the backup has not reached timestamp $timestamp in $period_count periods"
! run_cli restore "$location" --dry-run --to "timestamp:$timestamp" >"$directory/step.log" 2>&1 ||
	report_failure "a state without the lost commit $timestamp passes for it: $(get_last_line)"
grep -qE "names no commit|is ambiguous|does not cover" "$directory/step.log" || report_setup_error "the restore has failed for another reason"
report_success "$(get_last_line)"
