#!/usr/bin/env bash
# A standby node stops with an intact disk. It has the only copy of some confirmed commits once the primary
# has lost a majority, so `node recover` and `node remove` without --force must both refuse.
# CONTROL=1 starts that node again before both. With NODE_COUNT=2, the standby also loses its control leader.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=60 commit_count=40 node=5

count_rows() { run_cli scan --limit 1000 2>/dev/null | grep -c 'row/'; }
has_all_rows() { [ "$(count_rows)" = $commit_count ]; }

run_step run_cli local up --shards 8 --memory 512MiB --standby-nodes "${NODE_COUNT:-3}"
wait_until run_cli status --check
run_step run_cli local kill 3
for index in $(seq $commit_count); do run_step run_cli put "row/$index" value; done
wait_until has_value "row/$commit_count" value --standby
run_step run_cli local kill "$node"
run_step run_cli local wipe 1 2
run_step run_cli local restart 3
if ! is_control_run; then
	! run_cli node recover --lost 1,2 --force >"$directory/step.log" 2>&1 || report_failure "node recover has given up confirmed commits"
	grep -q 'once the standby works' "$directory/step.log" || report_failure "the refusal names no remedy: $(get_last_line)"
	! run_cli node remove "$node" >"$directory/step.log" 2>&1 || report_failure "node remove succeeded without --force"
fi
run_step run_cli local restart "$node"
check_step "node recover fails beside the whole standby" poll_until 40 run_cli node recover --lost 1,2 --force
poll_until 20 has_all_rows || report_failure "only $(count_rows) of the $commit_count confirmed rows exist"
report_success "all $commit_count confirmed rows exist"
