#!/usr/bin/env bash
# A replica of shard 0 is down during a cross-shard commit. The other two lose their disks, and `node recover` runs once.
# The survivor must fetch its part from the standby.
# CONTROL=1 keeps that replica up.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

list_voters() { run_cli status --output json | jq --exit-status --raw-output '.sites[] | select(.site == "east") | .shards[0].voters | select(length == 3) | join(" ")'; }
count_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && awk '/accepted/ { count++ } END { print count + 0 }' "$directory/rows"; }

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

lose_majority
check_step "node recover failed" run_cli node recover --lost "$first_lost,$second_lost" --force
poll_until 60 count_rows || report_setup_error "the site serves no scan after node recover"
[ "$(get_last_line)" = 64 ] || report_failure "$(get_last_line) of the 64 rows of a confirmed transaction exist after node recover"
run_step run_cli local restart "$first_lost" "$second_lost"
check_step "the sites differ after node recover" poll_until 60 run_cli verify
[ "$(get_pending_count)" = 0 ] || report_failure "the reconciliation log has entries of live commits"
report_success "all 64 rows exist"
