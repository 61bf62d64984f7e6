#!/usr/bin/env bash
# Eight workers open and close snapshots with a timeout of 1 s. The link between the sites fails for 5 s, which is below the lag limit.
# The workers close the client and exit before the link returns. CONTROL=1 does not cut the link.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/snapshot_workers.sh" || exit 2
build_snapshot_workers
cut_link_beside_snapshot_workers
kill "$background_pid"
wait_for_probe_exit
get_last_line
run_step run_cli local link --heal
sleep 3
wait_until run_cli status --check
snapshot_count=$(run_cli snapshot list | grep --count report)
echo "snapshots without a holder: $snapshot_count"
cli_timeout_seconds=20 run_cli backup "$directory/backup" >"$directory/step.log" 2>&1 && report_success "backup succeeded"
[ "$snapshot_count" -gt 0 ] || report_setup_error "backup failed"
report_failure "$snapshot_count snapshots that no caller received are open, and backup got no snapshot in 20 s: $(get_last_line)"
