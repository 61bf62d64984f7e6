#!/usr/bin/env bash
# A standby node stops with an intact disk. `node recover` on the primary then gives up
# commits that only the standby has, and `node remove` names the stopped node without --force.
# CONTROL=1 starts that node again before its removal. With NODE_COUNT=2, the standby also loses its control leader.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=60 commit_count=40 node=5

count_exported_rows() { run_cli reconcile export | jq --slurp '[.[].mutations[].key] | unique | length'; }
has_all_entries() { [ "$(count_exported_rows)" -ge $commit_count ]; }
is_log_reported_incomplete() { run_cli reconcile list 2>&1 | grep 'have not reported whether they hold lost commits'; }

run_step run_cli local up --shards 8 --memory 512MiB --standby-nodes "${NODE_COUNT:-3}"
wait_until run_cli status --check
run_step run_cli local kill 3
for index in $(seq $commit_count); do run_step run_cli put "row/$index" value; done
wait_until has_value "row/$commit_count" value --standby
run_step run_cli local kill "$node"
run_step run_cli local wipe 1 2
run_step run_cli local restart 3
run_step run_cli node recover --lost 1,2 --force
run_step run_cli local restart 1 2
! is_control_run || run_step run_cli local restart "$node"
sleep 3
is_control_run || poll_until 20 is_log_reported_incomplete || report_failure "reconcile list does not warn of missing entries"

outcome="succeeded without --force"
if ! run_cli node remove "$node" >"$directory/step.log" 2>&1; then
	grep -q 'may hold lost commits' "$directory/step.log" || report_setup_error "the removal failed"
	outcome="was refused"
fi
run_step run_cli local restart "$node"
poll_until 60 has_all_entries || report_failure "node remove $outcome, and only $(count_exported_rows) of the $commit_count lost commits on intact disks have an entry"
report_success "node remove $outcome, and all $commit_count lost commits have an entry"
