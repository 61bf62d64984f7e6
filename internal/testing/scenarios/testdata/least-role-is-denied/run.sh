#!/usr/bin/env bash
# Each command runs with the least role and prefix that the manual names for it, and under a byte rate.
source "$(dirname "$0")/../lib/common.sh"

run_step run_cli local up --shards 4 --primary-nodes 1 --standby-nodes 1 --tls --memory 400MiB
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token monitor --role monitor
run_step create_token tracking --role read --read-prefix tracking/ --max-bytes-per-second 1KiB --max-snapshots 1
run_step create_token customs --role write --write-prefix customs/ --read-prefix tracking/ --max-bytes-per-second 1KiB
run_step create_token reader --role read --max-bytes-per-second 1KiB
run_step create_token writer --role write --max-bytes-per-second 1KiB

# check_command TOKEN_NAME ARGUMENT... records a failure unless the command succeeds with that token.
check_command() {
	run_cli --token-file "$directory/$1.token" "${@:2}" >"$directory/step.log" 2>&1 || record_failure "${*:2} fails for $1: $(get_last_line)"
}
generate_rows 20 >"$directory/rows.jsonl"
wait_until run_cli --token-file "$directory/writer.token" put ready value
check_command writer import "$directory/rows.jsonl"
check_command reader backup "$directory/backup"

"$binary" --dir "$cluster" --token-file "$directory/reader.token" backup --continuous --segment-interval 1s "$directory/live" >"$directory/backup.log" 2>&1 &
background_pid=$!
poll_until 60 run_cli restore --dry-run "$directory/live" || report_failure "backup --continuous has no restorable state: $(tail -n 1 "$directory/backup.log")"
sleep 1
start_time=$(date --utc +%FT%T.%NZ)
run_step run_cli put mistake/1 value
sleep 1
undo_arguments=(undo "$directory/live" --prefix mistake/ --from "$start_time" --to "$(date --utc +%FT%T.%NZ)")
wait_until run_cli "${undo_arguments[@]}" --dry-run
check_command writer "${undo_arguments[@]}"
kill -KILL "$background_pid"
wait "$background_pid" 2>/dev/null
background_pid=

fail_over_and_rejoin 'put tracking/lost value'
get_lost_transaction_id() { run_cli reconcile list --output json | jq --exit-status --raw-output 'first(.. | .transaction_id? // empty)'; }
run_step get_lost_transaction_id
transaction_id=$(get_last_line)
run_step run_cli put tracking/1 arrived
wait_until has_value tracking/1 arrived --standby

check_command monitor status
check_command tracking get tracking/1
check_command tracking get --standby tracking/1
check_command tracking scan tracking/
check_command tracking export --prefix tracking/ -
check_command tracking export --standby --prefix tracking/ -
check_command tracking watch --prefix tracking/ --until 0s
check_command tracking watch --prefix tracking/ --snapshot --until 0s
check_command tracking watch --prefix tracking/ --snapshot --standby --until 0s
check_command tracking reconcile show "$transaction_id"
check_command customs put customs/1 cleared
check_command customs txn 'get tracking/1' 'add customs/count 1'
check_command customs delete customs/1
check_command reader backup "$directory/backup-with-entries"
check_command reader export "$directory/export.jsonl"
check_command writer delete --prefix row/

delete_cluster
run_step run_cli local up --shards 4 --primary-nodes 1 --no-standby --tls --memory 400MiB
run_step create_token writer --role write --max-bytes-per-second 1KiB
wait_until run_cli --token-file "$directory/writer.token" scan
check_command writer restore "$directory/backup"
report_result "every command works with its least role and prefix"
