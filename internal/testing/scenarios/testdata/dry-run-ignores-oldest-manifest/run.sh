#!/usr/bin/env bash
# The manifest of a continuous backup's oldest base goes missing, well within the retention. `restore --dry-run` must report that.
# With CONTROL=1, the manifest of the second base goes missing.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
has_three_bases() { [ "$(ls "$location"/base/*/manifest.json | wc -l)" -ge 3 ]; }
index=1
! is_control_run || index=2

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 400MiB
run_step run_cli put shipment/1 booked
"$binary" --dir "$cluster" backup --continuous "$location" --segment-interval 1s --base-interval 3s --standby=false 2>"$directory/backup.log" &
background_pid=$!
poll_until 40 has_three_bases || report_setup_error "the backup has fewer than three bases"
stop_backup
period=$(run_cli restore "$location" --list)
run_step rm "$(ls "$location"/base/*/manifest.json | sed -n "${index}p")"
run_cli restore "$location" --dry-run >"$directory/step.log" 2>&1 || report_success "$(get_last_line)"
report_failure "--dry-run succeeds, although the period has shrunk from $period to $(run_cli restore "$location" --list 2>&1)"
