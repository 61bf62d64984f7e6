#!/usr/bin/env bash
# A row is deleted by mistake. West is promoted, and writes the row in the backup's first segment of its timeline. East is then promoted,
# which abandons that timeline. The operator undoes the deletion. With CONTROL=1, west writes another row.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
run_undo() { run_cli undo --without-standby "$location" --prefix shipment/ --from "$window_start" --to "$window_end" "$@"; }

run_step run_cli local up --shards 1 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
run_step run_cli put shipment/1 booked
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
window_start=$covered_time
run_step run_cli delete shipment/1
wait_for_backup
window_end=$covered_time
stop_backup
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby

run_step run_cli promote --force --site west
wait_until has_status_text 'a later history'
key=shipment/1
! is_control_run || key=shipment/2
wait_until run_cli put "$key" abandoned
start_backup 3s
wait_for_backup
stop_backup
run_step run_cli local kill west
wait_until has_status_text 'has been silent'
run_step run_cli promote --force --site east --allow-unreported-loss
run_step run_cli local restart west
wait_until has_status_text 'both sites started a timeline'
run_step run_cli rejoin --site west
! has_value "$key" abandoned || report_setup_error "the timeline of west was not abandoned"
wait_for_new_base

run_step run_undo --dry-run --ignore-gaps
grep --quiet '^restore shipment/1' "$directory/step.log" || record_failure "undo --ignore-gaps counted a commit of the abandoned timeline"
run_step run_undo
has_value shipment/1 booked || record_failure "undo counted a commit of the abandoned timeline: $(get_last_line)"
report_result "undo restored the row"
