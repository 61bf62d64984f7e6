#!/usr/bin/env bash
# One replica of a shard is down while the commits that a failover loses are made. During the rejoin, the shard's other two nodes
# stop with intact disks before their export, the outdated one returns, and `node remove` names the two without --force.
# CONTROL=1 keeps the third replica up.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/unexported_commits.sh" || exit 2
cli_timeout_seconds=60

find_survivor() { run_cli status --output json | jq --exit-status '[.sites[] | select(.site == "east") | .shards[].voters | select(length == 3) | . - [4, 5] | select(length == 1)][0][0]'; }
has_all_entries() { [ "$(get_pending_count)" -ge $commit_count ]; }

run_step run_cli local up --shards 10 --memory 512MiB --primary-nodes 5 --standby-nodes 3 --standby-replicas 3 --lag-limit 2m
wait_until find_survivor
survivor=$(get_last_line)
is_control_run || run_step run_cli local kill "$survivor"
commit_behind_cut_link 4
start_slow_rejoin 200kB "$(seq 5 | grep -vx "$survivor")"
sleep 1
run_step run_cli local kill 4 5
run_step run_cli local restart "$survivor"
run_step run_cli local link --bandwidth 0
sleep 3

outcome="succeeded without --force"
if ! run_cli node remove 4 5 >"$directory/step.log" 2>&1; then
	grep -q 'may hold lost commits' "$directory/step.log" || report_setup_error "the removal failed"
	outcome="was refused"
fi
run_step run_cli local restart 4 5
poll_until 60 has_all_entries
has_all_entries || report_failure "node remove $outcome, and only $(get_pending_count) of the $commit_count lost commits on intact disks have an entry"
report_success "node remove $outcome, and all $commit_count lost commits have an entry"
