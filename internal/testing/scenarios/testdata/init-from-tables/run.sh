#!/usr/bin/env bash
# A backup of tables is taken in two parts, while a node is down. Both sites of a new deployment start from it, without its
# versions, and a wiped node catches up. With CONTROL=1, the base is that of a continuous backup, whose log is replayed.
source "$(dirname "$0")/../lib/common.sh"
source "$(dirname "$0")/../lib/seed.sh"
location=$directory/backup point_flags=()

start_source --primary-nodes 3
run_step run_source_cli delete --start row/0000100 --end row/0005000
run_step run_source_cli txn 'add counter 5'
run_step run_source_cli local kill 3
if is_control_run; then
	"$binary" --dir "$source_cluster" backup --continuous --tables --segment-interval 1s "$location" 2>"$directory/backup.log" &
	background_pid=$!
	poll_until 60 grep 'stored a base' "$directory/backup.log" || report_failure "no base was stored: $(tail -n 1 "$directory/backup.log")"
	run_step run_source_cli txn 'add counter 2'
	run_step run_source_cli export "$directory/expected.jsonl"
	sleep 1
	point_flags=(--to "$(date --utc +%FT%T.%3NZ)")
	wait_until run_cli restore "$location" --dry-run "${point_flags[@]}"
else
	run_step run_source_cli export "$directory/expected.jsonl"
	cli_timeout_seconds=60 check_step "the first part has failed" run_source_cli backup "$location" --tables --part 1/2
	run_step run_source_cli put row/0000001 later
	! run_source_cli backup "$location" --part 2/2 >"$directory/step.log" 2>&1 || report_failure "a part with rows has joined a backup of tables"
	cli_timeout_seconds=60 check_step "the second part has failed" run_source_cli backup "$location" --tables --part 2/2
fi
check_step "the backup is not intact" run_cli restore "$location" --dry-run

run_step run_cli local up --memory 512MiB --shards 4 --primary-nodes 3 --standby-nodes 1
! run_cli restore "$location" >"$directory/step.log" 2>&1 && grep --quiet 'init --from-backup' "$directory/step.log" ||
	report_failure "a restore into a running deployment was not refused: $(get_last_line)"
run_step run_cli local wipe east west
for node in 1 2 3 4; do check_step "init has failed" initialize_node "$node" --from-backup "$location" "${point_flags[@]}"; done
run_step run_cli local restart east west
check_step "the restore has failed" run_cli restore "$location"
check_step "the primary has other rows" has_rows "$directory/expected.jsonl"
check_step "the standby has other rows" has_rows "$directory/expected.jsonl" --standby
[ "$(get_version row/0010000)" = 1 ] || report_failure "a row has the version $(get_version row/0010000), expected 1"
check_step "a row cannot be changed" run_cli txn 'add counter 1'

run_step run_cli local wipe 2
run_step run_cli local restart 2
poll_until 60 run_cli status --check || report_failure "the wiped node has not caught up: $(get_last_line)"
run_step run_cli local restart 1
check_step "the tables cannot be merged" run_cli compact --all
poll_until 20 run_cli verify || report_failure "the replicas differ: $(get_last_line)"
report_success "both sites have the rows"
