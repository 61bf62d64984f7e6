#!/usr/bin/env bash
# While the lag limit is lifted, the primary merges a transaction that the standby lacks into its tables. Each of its nodes then
# loses its disk in turn, so no log has the transaction, and the standby is promoted. CONTROL=1 leaves out the writes that force the merge.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90
is_replicated() { run_cli status --output json | jq --exit-status '.sites[] | select(.site == "east") | all(.shards[]; (.synchronized | length) == 3) and ((.lagging_control_nodes // []) | length) == 0'; }
has_restarted() { run_cli status --output json | jq --exit-status --argjson id "$1" 'any(.sites[].nodes[]; .id == $id and (.catch_up_bytes | tonumber) > 0)'; }

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 3 --standby-nodes 1
run_step run_cli put order/0 open
wait_until has_value order/0 open --standby
run_step run_cli standby suspend
run_step run_cli local link --cut
run_step run_cli txn 'delete order/0' 'put order/1 accepted' 'put order/2 accepted' 'add order/count 2'
if ! is_control_run; then
	head -c 2000000 /dev/urandom >"$directory/document"
	for _ in $(seq 50); do run_step run_cli put document --file "$directory/document" --timeout 60s; done
	for node in 1 2 3; do
		run_step run_cli local wipe "$node"
		run_step run_cli local restart "$node"
		poll_until 90 has_restarted "$node" && poll_until 90 is_replicated || report_setup_error "node $node was not rebuilt"
	done
fi

run_step run_cli local kill east
run_step run_cli promote --force --allow-unreported-loss --allow-fewer-replicas
run_step run_cli local link --heal
run_step run_cli local restart east
run_step run_cli rejoin --site east
run_cli reconcile export >"$directory/entries.jsonl" 2>"$directory/step.log" || report_setup_error "reconcile export failed"
run_step jq --slurp --raw-output 'map(select(any(.mutations[]; .key // "" | startswith("order/"))) | "\(.complete):\(.mutations | length)") | join(" ")' "$directory/entries.jsonl"
[ "$(get_last_line)" = true:4 ] || report_failure "the lost transaction has the entries (complete:mutations) $(get_last_line), expected true:4"
run_step jq --slurp 'map(select(.complete and .mutations[0].key == "document")) | length' "$directory/entries.jsonl"
is_control_run || [ "$(get_last_line)" -ge 50 ] || report_failure "$(get_last_line) of the 50 writes of the document were exported"
# The documents exceed the memory for unmerged commits, so one call can be throttled.
check_step "apply failed" poll_until 120 apply_pending_entries --include-inserts
check_step "the lost Add was not applied once" has_value order/count 2
report_success "the lost transactions were exported whole and applied"
