#!/usr/bin/env bash
# A promotion gives the continuous backup a second chain and base. The backup is stopped, and the segments of that chain go missing,
# as after log/ is recovered from a copy that was made during the backup's outage. The restarted backup must take a new base.
# With CONTROL=1, the chain's first segment stays.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 400MiB
run_step run_cli put order/1 accepted
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
lose_stored_commit order/2
kept_count=$(ls "$location/log" | wc -l)
! is_control_run || kept_count=$((kept_count + 1))
wait_for_new_base
stop_backup
ls "$location"/log/* | tail -n +$((kept_count + 1)) | xargs rm
check_backup_recovers
