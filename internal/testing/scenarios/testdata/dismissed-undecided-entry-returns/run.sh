#!/usr/bin/env bash
# `node recover` runs while the link is cut, and the operator dismisses the entries that have an unknown outcome.
# The link then returns, and the standby exports its own copies of the same transactions.
# CONTROL=1 heals the link before the dismissal of those transactions.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/transaction_load.sh" || exit 2
cli_timeout_seconds=60

export_entries() { run_cli reconcile export >"$directory/entries.jsonl"; }
# The marker's commit reaches the log only through the standby.
has_standby_entries() { run_cli status --check && export_entries && grep -q '"marker"' "$directory/entries.jsonl"; }
heal_link() {
	run_step run_cli local link --heal
	wait_until has_standby_entries
}
lose_majority() {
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
	run_step run_cli local link --cut
	run_step run_cli local wipe 1 2
	run_step run_cli local restart 3
	run_step run_cli node recover --lost 1,2 --force
	run_step run_cli local restart 1 2
	wait_until run_cli standby suspend
	run_step export_entries
	transaction_ids=$(jq --raw-output 'select(.outcome_unknown) | .transaction_id' "$directory/entries.jsonl")
}

for attempt in $(seq 8); do
	lose_majority
	[ -z "$transaction_ids" ] || break
	((attempt < 8)) || report_setup_error "no entry had an unknown outcome"
	run_step delete_cluster
done
! is_control_run || heal_link
run_step run_cli reconcile dismiss $transaction_ids
cat "$directory/step.log"
is_control_run || heal_link
run_cli reconcile apply --all 2>&1 | head -n 3
run_step export_entries

dismissed_count=0 duplicate_count=0 applied_count=0
for id in $transaction_ids; do
	grep -F "$id" "$directory/entries.jsonl" >"$directory/selected.jsonl"
	((dismissed_count++ > 0)) || jq --compact-output '{id, state, complete, outcome_unknown}' "$directory/selected.jsonl"
	[ "$(wc -l <"$directory/selected.jsonl")" = 1 ] || ((++duplicate_count))
	! has_value "$(jq --raw-output --slurp '[.[].mutations[].key][0]' "$directory/selected.jsonl")" 1 2>/dev/null || ((++applied_count))
done
((duplicate_count + applied_count == 0)) ||
	report_failure "$duplicate_count of $dismissed_count dismissed transactions have a second entry, and apply --all has written $applied_count"
report_success "each of the $dismissed_count dismissed transactions has one entry, and none was applied"
