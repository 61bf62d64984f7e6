#!/usr/bin/env bash
# While the lag limit is lifted, the primary merges a transaction that the standby lacks into its tables. The standby is then promoted.
# Large writes force that merge, which otherwise takes 5 minutes. CONTROL=1 leaves them out.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

run_step run_cli local up --memory 256MiB --shards 1 --primary-nodes 1 --standby-nodes 1
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli standby suspend
run_step run_cli local link --cut
run_step run_cli txn 'put order/1 accepted' 'put order/2 accepted'
if ! is_control_run; then
	head -c 2000000 /dev/urandom >"$directory/document"
	# The sum exceeds the memory for unmerged commits.
	for _ in $(seq 50); do run_step run_cli put document --file "$directory/document" --timeout 60s; done
fi

run_step run_cli local kill east
run_step run_cli promote --force --allow-unreported-loss
run_step run_cli local link --heal
run_step run_cli local restart east
run_step run_cli rejoin --site east
run_cli reconcile export >"$directory/entries.jsonl" 2>"$directory/step.log" || report_setup_error "reconcile export failed"
run_step jq --slurp --raw-output 'map(select(any(.mutations[]; .key // "" | startswith("order/")))) | "\(length) \(map(select(.complete | not)) | length)"' "$directory/entries.jsonl"
read -r entry_count incomplete_count <"$directory/step.log"
[ "$entry_count $incomplete_count" = "1 0" ] || report_failure "the lost transaction was exported as $entry_count entries, of which $incomplete_count are incomplete"
report_success "the lost transaction is one complete entry"
