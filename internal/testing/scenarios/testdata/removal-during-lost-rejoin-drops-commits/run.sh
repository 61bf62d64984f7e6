#!/usr/bin/env bash
# During `rejoin --lost 4`, the rejoining site's control leader stops with an intact disk before its lost commits have been exported, and `node remove` names it without --force.
# CONTROL=1 keeps node 4, and rejoins without --lost.
source internal/testing/scenarios/testdata/lib/common.sh || exit 2
source internal/testing/scenarios/testdata/lib/unexported_commits.sh || exit 2
cli_timeout_seconds=40

get_control_leader() { run_cli status | awk '$1 ~ /^[1-4]$/ && /control leader/ { print $1 }'; }
has_all_entries() { [ "$(get_pending_count)" -ge $expected_count ]; }

run_step run_cli local up --shards 8 --memory 512MiB --primary-nodes 4 --primary-replicas 1 --standby-nodes 1 --lag-limit 15s
commit_behind_cut_link
expected_count=$commit_count lost_flags= surviving_nodes="1 2 3 4"
if ! is_control_run; then
	run_step run_cli local wipe 4
	lost_flags="--lost 4" surviving_nodes="1 2 3"
	sleep 2
	# The rows that are still readable are on the intact disks.
	expected_count=$(for index in $(seq $commit_count); do
		send_http_request 1 "/v1/keys/row/%7B$index%7D" --fail --max-time 4 -o /dev/null 2>/dev/null && echo "$index" &
	done | wc -l)
fi
start_slow_rejoin 200kB "$surviving_nodes" $lost_flags
sleep 1
node=$(get_control_leader)
run_step run_cli local kill "$node"
run_step run_cli local link --bandwidth 0

outcome="succeeded without --force"
if ! run_cli node remove "$node" ${lost_flags:+4} >"$directory/step.log" 2>&1; then
	grep -q 'may hold lost commits' "$directory/step.log" || report_setup_error "the removal failed"
	outcome="was refused"
fi
cat "$directory/step.log"
run_step run_cli local restart "$node"
poll_until 20 has_all_entries
tail -n 2 "$directory/rejoin.log"
has_all_entries || report_failure "node remove $outcome, and only $(get_pending_count) of the $expected_count lost commits on intact disks have an entry"
report_success "node remove $outcome, and all $expected_count lost commits on intact disks have an entry"
