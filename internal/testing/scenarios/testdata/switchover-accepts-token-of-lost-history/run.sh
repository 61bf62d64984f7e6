#!/usr/bin/env bash
# A rollback of both sites' disks loses a commit that the continuous backup has stored. A switchover then forks below
# the backup's resume token, before the backup runs again. CONTROL=1 leaves out the switchover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
has_state_after() { run_cli restore "$location" --list --output json | jq --exit-status --arg time "$1" '.[-1].end.time[:19] > $time[:19]'; }

run_step run_cli local up --shards 1 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
start_backup
wait_until run_cli restore "$location" --list
kill_sites
save_disks 1 2
start_sites
# Each restart skips the reserved epochs, so the token is far above the later fork.
kill_sites
start_sites
run_step run_cli put invoice/1 lost
wait_for_backup
lost_time=$covered_time
stop_backup

kill_sites
revert_disks 1 2
start_sites
is_control_run || run_step run_switchover
restart_time=$(get_time)
start_backup
poll_until 60 has_state_after "$restart_time" || report_setup_error "the backup has no state after $restart_time"
stop_backup
delete_cluster
run_step run_cli local up --shards 1 --primary-nodes 1 --no-standby --memory 512MiB
run_step run_cli restore "$location"
! has_value invoice/1 lost || report_failure "the latest state of the backup has a row that the rollback had lost"
! is_time_covered "$lost_time" || report_failure "the backup has not recorded the lost commit"
report_success "the backup recorded the lost commit and took a new base"
