#!/usr/bin/env bash
# After `node recover`, a backup is taken before any `reconcile` command has run, and is restored into a new deployment.
# CONTROL=1 runs `reconcile list` before the backup.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/transaction_load.sh" || exit 2
cli_timeout_seconds=60

count_duplicates() { run_cli reconcile export | jq --exit-status --slurp 'select(length > 0) | length - (map(.transaction_id) | unique | length)'; }
has_merged_entries() { run_cli status --check && run_cli status | grep 'pending entries' && ! run_cli status | grep 'wait for them'; }

for attempt in 1 2 3 4 5; do
	run_step run_cli local up --shards 8 --memory 512MiB --standby-nodes 1
	wait_until run_cli status --check
	generate_load 2 &
	background_pid=$!
	sleep 1
	run_step run_cli local kill 3
	wait "$background_pid"
	background_pid=
	run_step run_cli put marker value
	wait_until has_value marker value --standby
	run_step run_cli local wipe 1 2
	run_step run_cli local restart 3
	run_step run_cli node recover --lost 1,2 --force
	run_step run_cli local restart 1 2
	wait_until has_merged_entries
	sleep 2
	! is_control_run || run_step run_cli reconcile list
	run_step run_cli backup "$directory/backup-$attempt"
	run_step count_duplicates
	[ "$(get_last_line)" = 0 ] || report_setup_error "the source deployment has duplicate entries"
	run_step delete_cluster

	run_step run_cli local up --shards 4 --memory 512MiB --primary-nodes 1 --no-standby
	run_step run_cli restore "$directory/backup-$attempt"
	run_step count_duplicates
	[ "$(get_last_line)" = 0 ] || report_failure "$(get_last_line) transactions have two entries after the restore, and none in the source deployment"
	run_step delete_cluster
done
report_success "each transaction has one entry after $attempt restores"
