#!/usr/bin/env bash
# A backup with one reconciliation entry is restored into a deployment that has no application row, but a pending entry of its own.
# CONTROL=1 restores into a new deployment.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=60

run_step run_cli local up --memory 256MiB --shards 2
fail_over_and_rejoin "put order/1 lost-in-source"
run_step run_cli backup "$directory/backup"
delete_cluster
run_step run_cli local up --memory 256MiB --shards 2
if ! is_control_run; then
	fail_over_and_rejoin "put invoice/1 lost-in-target"
	run_step run_cli delete replication-marker
fi
if ! run_cli restore "$directory/backup" >"$directory/step.log" 2>&1; then
	! is_control_run || report_setup_error "the restore into a new deployment has failed"
	grep --quiet 'pending entry' "$directory/step.log" || report_setup_error "the restore fails for another reason: $(get_last_line)"
	report_success "the restore is refused: $(get_last_line)"
fi
run_step get_pending_count
pending_count=$(get_last_line)
[ "$pending_count" = 1 ] || record_failure "the restored deployment has $pending_count pending entries, and the backup has 1"
apply_pending_entries --include-inserts
! has_value invoice/1 lost-in-target || record_failure "apply --all has written invoice/1, which the backup's deployment never had"
report_result "the restored deployment has only the backup's entry"
