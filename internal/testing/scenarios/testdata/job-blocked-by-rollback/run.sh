#!/usr/bin/env bash
# A `delete --prefix` is interrupted before `upgrade finalize`, and the nodes then return to 4ec7aff2. CONTROL=1 omits the rollback.
source "$(dirname "$0")/../lib/common.sh" || exit 2

previous_binary=$directory/plimsoll-previous
build_release 4ec7aff2 "$previous_binary"
restart_all_nodes() {
	for node_id in 4 1 2 3; do
		binary=$1 run_step run_cli local restart $node_id
		wait_until run_cli status --check
	done
}
has_no_rows() { [ "$(run_cli delete --prefix row/ --dry-run --output json | jq .row_count)" = 0 ]; }

binary=$previous_binary run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1
generate_rows 1000 >"$directory/rows.jsonl"
run_step run_cli import "$directory/rows.jsonl"
restart_all_nodes "$binary"
# The cut link makes the command wait for the standby, so the interruption is deterministic.
run_step run_cli local link --cut
"$binary" --dir "$cluster" delete --prefix row/ &
background_pid=$!
wait_until has_no_rows
kill -TERM "$background_pid"
wait "$background_pid"
background_pid=
run_step run_cli local link --heal
is_control_run || restart_all_nodes "$previous_binary"
if ! run_cli delete --prefix row/ >"$directory/step.log" 2>&1; then
	record_failure "the job cannot be resumed: $(get_last_line)"
	run_cli job discard "$(run_cli job list --output json | jq -r '.[0].name')" >"$directory/step.log" 2>&1 || record_failure "job discard fails too: $(get_last_line)"
fi
report_result "the job was resumed"
