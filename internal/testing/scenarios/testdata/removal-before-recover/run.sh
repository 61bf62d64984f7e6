#!/usr/bin/env bash
# Some shards of the primary lose their majority, and its control group keeps one. A standby node stops with an intact disk,
# and `node remove` names it without --force before `node recover` has run.
# CONTROL=1 runs `node recover` first. With DESTROYED=1, a shard loses all replicas and the standby is promoted; CONTROL=1 then leaves out the removal.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=60 commit_count=60 outcome="did not run"

find_standby_node() {
	run_cli status --output json | jq --exit-status '(.sites[] | select(.site == "east") | .shards | map(.voters | sort == [3, 4, 5]) | index(true)) as $shard |
		.sites[] | select(.site == "west") | .shards[$shard].voters[0]'
}
count_rows() { { run_cli reconcile export; run_cli scan --limit 1000; } 2>/dev/null | grep -o 'row/[0-9]*' | sort -u | wc -l; }
has_all_rows() { [ "$(count_rows)" -ge $commit_count ]; }
remove_and_restart_node() {
	outcome="succeeded without --force"
	if ! run_cli node remove "$node" >"$directory/step.log" 2>&1; then
		grep -q 'pass --force' "$directory/step.log" || report_setup_error "the removal failed"
		outcome="was refused"
	fi
	run_step run_cli local restart "$node"
	sleep 3
}

run_step run_cli local up --shards 15 --memory 512MiB --primary-nodes 5 --standby-nodes 3
wait_until run_cli status --check
wait_until find_standby_node
node=$(get_last_line)
[ "${DESTROYED:-0}" = 1 ] || run_step run_cli local kill 3
for index in $(seq $commit_count); do run_step send_http_request 1 "/v1/keys/row/$index" --fail --request PUT --data value; done
wait_until has_value "row/$commit_count" value --standby
run_step has_all_rows
run_step run_cli local kill "$node"
if [ "${DESTROYED:-0}" = 1 ]; then
	run_step run_cli local wipe 3 4 5
	sleep 3
	if is_control_run; then run_step run_cli local restart "$node"; else remove_and_restart_node; fi
	poll_until 20 run_cli promote --force --allow-fewer-replicas --site west || report_failure "node remove $outcome, and the standby cannot be promoted: $(get_last_line)"
else
	run_step run_cli local wipe 4 5
	run_step run_cli local restart 3
	sleep 3
	is_control_run || remove_and_restart_node
	run_step run_cli node recover --lost 4,5 --force
	run_step run_cli local restart 4 5
	! is_control_run || remove_and_restart_node
fi
poll_until 15 has_all_rows || report_failure "node remove $outcome, and only $(count_rows) of the $commit_count acknowledged rows are live or have an entry"
report_success "node remove $outcome, and all $commit_count rows are live or have an entry"
