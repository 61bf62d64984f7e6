#!/usr/bin/env bash
# Eight workers open and close snapshots with a timeout of 1 s. The link between the sites fails for 5 s, which is below the lag limit.
# The workers then exit. CONTROL=1 does not cut the link.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/snapshot_workers.sh" || exit 2
build_snapshot_workers
cut_link_beside_snapshot_workers
run_step run_cli local link --heal
sleep 3
kill "$background_pid"
wait_for_probe_exit
get_last_line
wait_until run_cli status --check
echo "snapshots without a holder: $(run_cli snapshot list | grep --count report)"
run_cli backup "$directory/backup" >"$directory/step.log" 2>&1 && report_success "backup succeeded"
grep --quiet 'pinned snapshots' "$directory/step.log" || report_setup_error "backup failed"
report_failure "the application has closed every snapshot that it got, and has exited, but backup fails: $(get_last_line)"
