#!/usr/bin/env bash
# A standby node dies just after a new continuous backup has pinned the snapshot of its first base. The backup must
# fall back to the primary, and have a restorable state within 90 s. CONTROL=1 kills the node before the backup starts.
source "$(dirname "$0")/../lib/common.sh"
source "$script_directory/../lib/lost_backup_commit.sh"
has_backup_snapshot() { run_cli snapshot list | grep 'continuous backup'; }

run_step run_cli local up --shards 6 --memory 512MiB
generate_rows 1000 >"$directory/rows"
run_step run_cli import "$directory/rows"
! is_control_run || run_step run_cli local kill 6
# The copy starts one segment after the pin, which stands for the hours that a large base takes.
start_backup 5s
if ! is_control_run; then
	wait_until has_backup_snapshot
	run_step run_cli local kill 6
fi
start_seconds=$SECONDS
if ! poll_until 90 run_cli restore "$location" --list; then
	tail -n 3 "$directory/backup.log"
	run_step run_cli backup "$directory/single"
	report_failure "nothing is restorable 90 s after one standby node died, although the primary serves a backup at once"
fi
report_success "the first base is complete after $((SECONDS - start_seconds)) s"
