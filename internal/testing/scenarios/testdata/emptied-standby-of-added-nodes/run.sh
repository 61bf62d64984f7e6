#!/usr/bin/env bash
# The standby moves from node 4 to two replicas on the added nodes 5 and 6. Both then lose their disks, and are attached as the runbook describes.
# CONTROL=1 leaves out the attachment.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1
run_step run_cli put order/1 accepted
run_step run_cli local add west
run_step run_cli local add west
run_step run_cli node add 5 6
run_step run_cli node remove 4
run_step run_cli site set-replicas 2 --site west
run_step run_cli local wipe 4
wait_until run_cli status --check
run_step run_cli local wipe 5 6
run_step run_cli standby suspend --allow-unreported-loss
is_control_run || run_step run_cli standby attach
run_step run_cli local restart 5 6
poll_until 60 has_value order/1 accepted --standby || report_failure "the standby has not been refilled 60 s after it started with empty disks"
membership=$(run_cli status --output json | jq -c '.sites[] | select(.site == "west") | [.replica_count, ([.nodes[].id] | sort)]')
[ "$membership" = '[2,[5,6]]' ] || report_failure "west has [replica_count,nodes] = $membership, expected [2,[5,6]]"
report_success "the standby was refilled, and kept its members and its replica count"
