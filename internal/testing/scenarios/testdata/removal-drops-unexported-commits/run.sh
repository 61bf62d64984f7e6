#!/usr/bin/env bash
# A node of a rejoined site stops before its lost commits have been exported, and `node remove` names it. No disk is lost.
# CONTROL=1 lets the export finish first.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/unexported_commits.sh" || exit 2
cli_timeout_seconds=60

has_all_entries() { [ "$(get_pending_count)" = $commit_count ]; }

run_step run_cli local up --shards 6 --memory 512MiB --primary-nodes 3 --primary-replicas 1 --standby-nodes 1 --lag-limit 2m
commit_behind_cut_link
start_slow_rejoin 500kB east
if is_control_run; then
	run_step run_cli local link --bandwidth 0
	wait_until has_all_entries
fi
run_step run_cli local kill 3
run_step run_cli local link --bandwidth 0

if ! run_cli node remove 3 >"$directory/step.log" 2>&1; then
	grep -q 'may hold lost commits' "$directory/step.log" || report_setup_error "the removal failed"
	run_step run_cli local restart 3
	wait_until run_cli status --check
	check_step "the removal of the running node failed" run_cli node remove 3
fi
poll_until 30 has_all_entries || report_failure "node remove succeeded, but only $(get_pending_count) of $commit_count lost commits have an entry"
report_success "all $commit_count lost commits have an entry"
