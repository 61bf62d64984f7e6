#!/usr/bin/env bash
# In a single site, node 3 is dead and node 2 restarts with its intact disk. Nodes 1 and 2 are a majority of every shard,
# so they must serve. With CONTROL=1, node 3 dies only after that restart.
# expected-failure: nodes 1 and 2
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --no-standby --shards 4 --memory 400MiB
run_step run_cli put order/1 accepted
wait_until run_cli status --check
if is_control_run; then
	run_step run_cli local restart 2
	wait_until run_cli status --check
	run_step run_cli local kill 3
else
	run_step run_cli local kill 3
	run_step run_cli local restart 2
fi
poll_until 20 has_value order/1 accepted || report_failure "nodes 1 and 2 have served no read for 20 s: $(run_cli status | grep --max-count 1 vouch)"
check_step "nodes 1 and 2 accept no write" run_cli put order/2 accepted
report_success "nodes 1 and 2 serve"
