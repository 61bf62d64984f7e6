#!/bin/bash
# All disks are lost, and the deployment is initialized again. The continuous backup starts again only after the new
# deployment's change history has dropped its start. With CONTROL=1, it starts before that.
source "$(dirname "$0")/../lib/common.sh" || exit 2
location=$directory/backup target=$directory/target
clean_up_extra() { cluster=$target delete_cluster; }
start_backup() { "$binary" --dir "$cluster" backup --continuous --standby=false --segment-interval 500ms "$location" "$@" 2>>"$directory/backup.log" & background_pid=$!; }
is_start_expired() { run_cli watch --since 2000-01-01T00:00:00Z --prefix none --until 0s 2>&1 | grep -q 'older than the change history'; }

run_step run_cli local up --no-standby --primary-nodes 1 --shards 1 --memory 512MiB
run_step run_cli put invoice/1 paid
start_backup
wait_until run_cli restore "$location" --list
kill "$background_pid"; wait "$background_pid"; background_pid=
run_step run_cli local down
run_step sed -i 's/^log_retention = .*/log_retention = "1MiB"/' "$cluster/plimsoll.toml"
run_step rm -r "$cluster/data"
run_step run_cli init --node 1
run_step run_cli local up
if ! is_control_run; then
	generate_rows 200000 >"$directory/rows.jsonl"
	for round in $(seq 60); do
		cli_timeout_seconds=120 run_step run_cli import "$directory/rows.jsonl"
		! is_start_expired || break
	done
	run_step is_start_expired
	echo "the history expired after $round imports"
fi
# The short retention stands for a deployment that runs for longer than the retention.
start_backup --retention 5s --shorten-retention
sleep 20
cut -c 1-260 "$directory/backup.log"
run_cli restore "$location" --list
echo "bases: $(ls "$location/base" | xargs)"
cluster=$target run_step run_cli local up --no-standby --primary-nodes 1 --shards 1 --memory 512MiB
cluster=$target run_step run_cli restore "$location"
summary=$(get_last_line)
cluster=$target has_value invoice/1 paid || report_failure "the backup followed the new deployment, and restore lacks invoice/1: $summary"
report_success "the backup kept the old deployment"
