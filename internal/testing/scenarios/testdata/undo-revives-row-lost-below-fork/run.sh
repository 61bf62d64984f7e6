#!/usr/bin/env bash
# A rollback of both sites' disks loses the creation and the deletion of a row. A promotion then forks above their timestamps,
# within the backup's segment that has them. The operator undoes the deletion. CONTROL=1 leaves out the promotion.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
commit_statement() { run_cli txn --output json "$1" | jq --raw-output --exit-status .commit_timestamp; }
has_passed_timestamp() { [ "$(commit_statement "put replication-marker $1")" -gt "$1" ]; }

run_step run_cli local up --shards 1 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
stop_backup
kill_sites
save_disks 1 2
start_sites
run_step run_cli put invoice/1 lost
run_step commit_statement 'delete invoice/1'
deletion_timestamp=$(get_last_line)
# Each restart skips the reserved epochs, so the segment ends far above the later fork.
for _ in 1 2 3; do
	kill_sites
	start_sites
done
start_backup 3s
wait_for_backup
stop_backup

kill_sites
revert_disks 1 2
start_sites
poll_until 60 has_passed_timestamp "$deletion_timestamp" || report_setup_error "the primary has not reached timestamp $deletion_timestamp"
wait_until has_value replication-marker "$deletion_timestamp" --standby
if ! is_control_run; then
	run_step run_cli local kill east
	run_step run_cli promote --force
fi
wait_for_new_base
if ! run_cli undo --without-standby "$location" --prefix invoice/ --from "$(date_timestamp "$location" "$deletion_timestamp")" --to "$(date_timestamp "$location" "$deletion_timestamp")" >"$directory/step.log" 2>&1; then
	grep --quiet 'have lost the commits' "$directory/step.log" || report_setup_error "the undo failed"
fi
! has_value invoice/1 lost || record_failure "undo wrote a row that this history never had: $(get_last_line)"
! is_time_covered "$(date_timestamp "$location" "$((deletion_timestamp - 1))")" || record_failure "restore --dry-run accepted a state with the lost row"
report_result "undo and restore refused the commits that were lost below the fork"
