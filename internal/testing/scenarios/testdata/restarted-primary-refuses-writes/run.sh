#!/usr/bin/env bash
# The link between the sites is cut, and the primary's nodes restart one after another. The lag is far below its limit of 5 minutes,
# and the witness grants the lease, so writes must work. With CONTROL=1, node 3 keeps running.
# expected-failure: has accepted no write
source "$(dirname "$0")/../lib/common.sh" || exit 2

is_witness_voting() { run_cli status | grep 'Witness.*, voting'; }

run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1 --witness --lag-limit 5m
run_step run_cli put order/1 accepted
wait_until run_cli verify
wait_until is_witness_voting
run_step run_cli local link --cut
for node in 1 2 $(is_control_run || echo 3); do
	run_step run_cli local restart "$node"
	wait_until send_http_request "$node" /readyz --fail
done
wait_until has_value order/1 accepted
poll_until 25 run_cli put --timeout 3s order/2 accepted || report_failure "the primary has accepted no write for 25 s: $(get_last_line)"
report_success "the primary accepts writes"
