#!/usr/bin/env bash
# While the continuous backup is stopped, west is promoted, acknowledges one commit and fails, and east is promoted in its place.
# The log has no gap, and no segment of west's timeline. The operator restores to the timestamp of west's lost commit.
# With CONTROL=1, west is never promoted, and the commit is east's.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
target=$directory/target
clean_up_extra() { cluster=$target delete_cluster; }
put_row() { run_cli put --output json "$@" | jq --raw-output --exit-status .commit_timestamp; }
is_east_fenced() { run_cli status | grep -i "Site east: fenced"; }

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 400MiB
run_step put_row shipment/1 booked
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
stop_backup
if ! is_control_run; then
	run_step run_cli local kill east
	run_step run_cli promote --force --site west
	run_step run_cli local restart east
	wait_until is_east_fenced
fi
run_step put_row shipment/1 shipped
timestamp=$(get_last_line)
if ! is_control_run; then
	run_step run_cli local kill west
	wait_until has_status_text 'has been silent'
	run_step run_cli promote --force --site east --allow-unreported-loss
fi
run_step put_row shipment/2 booked
start_backup
wait_for_backup
run_cli restore "$location" --list

cluster=$target run_step run_cli local up --shards 2 --memory 400MiB --primary-nodes 1 --no-standby
cluster=$target run_cli restore "$location" --to "$(date_timestamp "$location" "$timestamp")" >"$directory/step.log" 2>&1
exit_code=$? summary=$(get_last_line) value=$(cluster=$target run_cli get shipment/1 2>&1)
[ "$exit_code" -ne 0 ] || [ "$value" = shipped ] || report_failure "commit $timestamp wrote \"shipped\", but the restored row is \"$value\": $summary"
report_success "$summary"
