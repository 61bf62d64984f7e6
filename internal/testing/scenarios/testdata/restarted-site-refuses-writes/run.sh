#!/usr/bin/env bash
# The link between the sites is cut, and all of the primary's nodes restart at once. The lag is far below its limit of 5 minutes,
# and the witness grants the lease. With CONTROL=1, node 3 keeps running.
# expected-failure: has accepted no write
source "$(dirname "$0")/../lib/common.sh" || exit 2


run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1 --witness --lag-limit 5m
run_step run_cli put order/1 accepted
wait_until run_cli verify
wait_until is_witness_voting east
run_step run_cli local link --cut
run_step run_cli local restart 1 2 $(is_control_run || echo 3)
wait_until has_value order/1 accepted
poll_until 8 run_cli put --timeout 5s order/2 accepted || report_failure "the primary has accepted no write for 8 s: $(get_last_line)"
report_success "the primary accepts writes"
