#!/usr/bin/env bash
# After the window of an undo, an application writes a row and deletes it again, in a gap of the continuous backup's log.
# CONTROL=1 does so after the gap.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2

run_step run_cli local up --shards 2 --memory 512MiB
run_step run_cli put shipment/1 booked
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
window_start=$covered_time
run_step run_cli delete shipment/1
wait_for_backup
window_end=$covered_time
# The window must end below the fork.
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby

lose_stored_commit order/1
! is_control_run || wait_for_new_base
run_step run_cli put shipment/1 rebooked
run_step run_cli delete shipment/1
is_control_run || wait_for_new_base
wait_for_backup

# A refusal because of the gap is correct.
run_cli undo --without-standby "$location" --prefix shipment/ --from "$window_start" --to "$window_end" >"$directory/undo.log" 2>&1 ||
	grep --quiet gap "$directory/undo.log" || report_setup_error "undo failed: $(tail -n 1 "$directory/undo.log")"
run_step run_cli scan shipment/
! grep --quiet booked "$directory/step.log" || report_failure "undo restored a row that was written and deleted after its window: $(tail -n 1 "$directory/undo.log")"
report_success "undo left the row alone"
