#!/usr/bin/env bash
# The continuous backup is restarted with a --segment-interval of 36 s, and the operator undoes a deletion. CONTROL=1 uses 3 s.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
cli_timeout_seconds=120 segment_interval=36s
! is_control_run || segment_interval=3s

run_step run_cli local up --shards 1 --primary-nodes 1 --no-standby --memory 512MiB
run_step run_cli put shipment/1 booked
start_backup
wait_until run_cli restore "$location" --list
window_start=$(get_time)
run_step run_cli delete shipment/1
wait_for_backup
stop_backup
start_backup "$segment_interval"
# The undo must start after any segment that the backup stores at its start.
sleep 2
check_step "undo failed although the backup runs" run_cli undo "$location" --prefix shipment/ --from "$window_start" --to "$covered_time"
has_value shipment/1 booked || report_failure "undo did not restore the row: $(get_last_line)"
report_success "undo waited for the next segment"
