#!/usr/bin/env bash
# A continuous backup stores a commit that a promotion then loses. `restore --to` names a time after that commit.
# CONTROL=1 names a time before it.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2

run_step run_cli local up --shards 2 --memory 512MiB
run_step run_cli put order/1 accepted
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
restore_time=$covered_time
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
lose_stored_commit order/2
is_control_run || restore_time=$covered_time
wait_for_new_base
stop_backup

delete_cluster
run_step run_cli local up --shards 2 --memory 512MiB --primary-nodes 1 --no-standby
run_cli restore "$location" --to "$restore_time" >"$directory/restore.log" 2>&1
cat "$directory/restore.log"
! grep --quiet --extended-regexp 'lost|promotion' "$directory/restore.log" || report_success "restore named the lost commits"
wait_until has_value order/1 accepted
run_step run_cli scan order/
! grep --quiet order/2 "$directory/step.log" || report_failure "restore loaded a commit that a promotion had lost, and did not say so: $(tail -n 1 "$directory/restore.log")"
report_success "restore loaded no lost commit"
