#!/usr/bin/env bash
# A replica of shard 0 is down during a cross-shard commit. The other two lose their disks, and `node recover` runs once.
# It takes all shards back and exports the transaction. If a checkpoint was first, it refuses, and the standby
# is promoted. The script then starts over, and fails after three refusals.
# CONTROL=1 keeps that replica up.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

list_voters() { run_cli status --output json | jq --exit-status --raw-output '.sites[] | select(.site == "east") | .shards[0].voters | select(length == 3) | join(" ")'; }
count_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && awk '/accepted/ { count++ } END { print count + 0 }' "$directory/rows"; }
has_exported_rows() { run_cli reconcile export | jq --exit-status --slurp '[.[].mutations[].key] | unique | length == 64'; }

lose_majority() {
	run_step run_cli local up --memory 512MiB --shards 5 --primary-nodes 5 --standby-nodes 1
	wait_until list_voters
	read -r survivor first_lost second_lost <"$directory/step.log"
	is_control_run || run_step run_cli local kill "$survivor"
	# The keys cover all shards.
	seq --format 'put order/%g accepted' 64 >"$directory/statements"
	run_step run_cli txn --timeout 60s <"$directory/statements"
	wait_until has_value order/1 accepted --standby
	! is_control_run || wait_until run_cli verify

	run_step run_cli local wipe "$first_lost" "$second_lost"
	is_control_run || run_step run_cli local restart "$survivor"
}

for attempt in 1 2 3; do
	lose_majority
	run_cli node recover --lost "$first_lost,$second_lost" --force >"$directory/step.log" 2>&1 && break
	! is_control_run && ((attempt < 3)) && grep --quiet 'tables.*promote --force. on the standby' "$directory/step.log" || report_failure "node recover failed: $(get_last_line)"
	run_step run_cli promote --force --allow-fewer-replicas
	poll_until 60 count_rows || report_setup_error "the standby serves no scan after promote"
	[ "$(get_last_line)" = 64 ] || report_failure "$(get_last_line) of the 64 rows exist after the promotion of the standby"
	run_step delete_cluster
done
poll_until 60 count_rows || report_setup_error "the site serves no scan after node recover"
row_count=$(get_last_line)
if is_control_run; then
	[ "$row_count" = 64 ] || report_failure "node recover has removed rows of a transaction that every survivor had"
else
	[ "$row_count" = 0 ] || report_failure "$row_count of the 64 rows of one transaction exist after node recover"
	poll_until 60 has_exported_rows || report_failure "the reconciliation log lacks rows of the transaction"
fi
report_success "$row_count of the 64 rows exist"
