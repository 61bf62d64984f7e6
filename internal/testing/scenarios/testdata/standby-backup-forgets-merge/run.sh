#!/usr/bin/env bash
# `backup --standby` waits for the merge of a rejoin, and meanwhile the primary's nodes are restarted one at a time. The backup must
# have every lost commit, or say that it may not. CONTROL=1 omits the restarts.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/unexported_commits.sh" || exit 2
target=$directory/target cli_timeout_seconds=90 commit_count=20
run_target_cli() { cluster=$target run_cli "$@"; }
clean_up_extra() { run_target_cli local down --delete >/dev/null 2>&1; }

run_step run_cli local up --shards 2 --memory 256MiB --primary-nodes 1 --standby-nodes 3 --standby-replicas 3
commit_behind_cut_link
start_slow_rejoin 600KB east
run_step run_cli put marker second
wait_until has_value marker second --standby
run_cli backup --standby "$directory/backup" >"$directory/backup.log" 2>&1 &
backup_pid=$!
sleep 1.5
kill -0 "$backup_pid" || report_setup_error "the backup has not waited for the merge"
for node_id in 2 3 4; do
	! is_control_run && kill -0 "$backup_pid" 2>/dev/null || break
	echo "restarting node $node_id"
	run_step run_cli local restart "$node_id"
	sleep 2
done
wait "$backup_pid"
exit_code=$?
cat "$directory/backup.log"
((exit_code == 0)) && ! grep --quiet 'may lack' "$directory/backup.log" || report_success "the backup has reported that it is incomplete, with exit code $exit_code"
run_step run_cli local link --reset
wait_until run_cli reconcile list
[ "$(get_pending_count)" = "$commit_count" ] || report_setup_error "the log does not have $commit_count entries"
delete_cluster
run_step run_target_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 512MiB
run_step run_target_cli restore "$directory/backup"
restored_count=$(cluster=$target get_pending_count)
((restored_count == commit_count)) || report_failure "backup --standby exits with 0 and no warning, but has $restored_count of the $commit_count entries"
report_success "the backup has all $commit_count entries"
