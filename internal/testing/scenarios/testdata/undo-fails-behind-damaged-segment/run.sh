#!/usr/bin/env bash
# After a mistaken update, a later segment of the continuous backup is truncated while it is the last one. The restarted backup
# takes a new base. The undo of the mistake needs no record of that segment, and must work, at least with --ignore-gaps.
# With CONTROL=1, no file is damaged.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 400MiB
run_step run_cli put shipment/1 booked
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
window_start=$covered_time
run_step run_cli put shipment/1 mistake
wait_for_backup
window_end=$covered_time
wait_for_backup
stop_backup
if is_control_run; then
	start_backup
else
	run_step truncate --size 0 "$(ls "$location"/log/* | tail -n 1)"
	wait_for_new_base
fi
run_step is_time_covered "$window_end"
check_step "the undo fails, although the window can be restored" run_cli undo "$location" --prefix shipment/ --from "$window_start" --to "$window_end" --ignore-gaps
check_step "the row is not reverted" has_value shipment/1 booked
report_success "the row is reverted"
