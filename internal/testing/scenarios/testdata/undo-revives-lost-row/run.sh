#!/bin/bash
# A disk rollback loses the creation and the deletion of a row. Once the change history has expired, the operator undoes the
# window of that deletion. With CONTROL=1, the undo runs before the history expires.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/disk_snapshots.sh" || exit 2
location=$directory/backup data_directory=$cluster/data/node-1 cli_timeout_seconds=120
get_time() { date --utc +%FT%T.%NZ; }
has_two_periods() { [ "$(run_cli restore "$location" --list | wc -l)" -ge 2 ]; }
is_expired() { run_cli watch --since "$rollback_time" --prefix none --until 0s 2>&1 | grep -q 'older than the change history'; }

run_step run_cli local up --no-standby --primary-nodes 1 --shards 1 --memory 512MiB
run_step run_cli local down
run_step sed -i 's/^log_retention = .*/log_retention = "1MiB"/' "$cluster/plimsoll.toml"
run_step run_cli local up
"$binary" --dir "$cluster" backup --continuous --standby=false --segment-interval 500ms "$location" 2>"$directory/backup.log" &
background_pid=$!
wait_until run_cli restore "$location" --list
run_step run_cli local kill 1
run_step cp -a "$data_directory" "$directory/old-disk"
run_step run_cli local restart 1
run_step run_cli put invoice/1 lost
sleep 1
window_start=$(get_time)
run_step run_cli delete invoice/1
sleep 1
window_end=$(get_time)
wait_until run_cli restore "$location" --dry-run --to "$window_end"
run_step run_cli local kill 1
run_step rm -r "$data_directory"
run_step mv "$directory/old-disk" "$data_directory"
run_step run_cli local restart 1
override_for_single_site
wait_until has_two_periods
sleep 8
rollback_time=$(get_time)
if ! is_control_run; then
	generate_rows 200000 >"$directory/rows.jsonl"
	for round in $(seq 60); do
		run_step run_cli import "$directory/rows.jsonl"
		! is_expired || break
	done
	run_step is_expired
	echo "the history expired after $round imports"
fi
if ! run_cli undo "$location" --prefix invoice/ --from "$window_start" --to "$window_end" >"$directory/step.log" 2>&1; then
	grep -q 'have lost the commits' "$directory/step.log" || report_setup_error "the undo failed"
	report_success "the undo was refused: $(get_last_line)"
fi
! has_value invoice/1 lost || report_failure "undo wrote a row that this history never had: $(get_last_line)"
report_success "the row stayed absent"
