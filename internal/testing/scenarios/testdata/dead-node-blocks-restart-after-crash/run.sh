#!/usr/bin/env bash
# In a single site, node 3 is dead, and node 2 crashes and starts with its intact disk. With CONTROL=1, node 2 stops cleanly.
# expected-failure: have served no read.* waits for node 3
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --no-standby --shards 4 --memory 400MiB
run_step run_cli put order/1 accepted
wait_until run_cli status --check
run_step run_cli local kill 3
is_control_run || run_step run_cli local kill 2
run_step run_cli local restart 2
poll_until 10 has_value order/1 accepted || report_failure "nodes 1 and 2 have served no read for 10 s: $(run_cli status | grep --max-count 1 vouch)"
report_success "nodes 1 and 2 serve"
