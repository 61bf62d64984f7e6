#!/usr/bin/env bash
# One caller floods a node with each gRPC method and HTTP route in turn, with the largest fan-out, incomplete requests and unread responses.
# The node must stay within its memory budget, and serve a second caller during each flood. With CONTROL=1, each flood has one call.
source "$(dirname "$0")/../lib/common.sh"

budget_mib=1024
build_probe
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
is_control=false
! is_control_run || is_control=true
# Each group gets a new node, so that the peak is its own. FIRST_GROUP skips the earlier ones.
for ((group = ${FIRST_GROUP:-0}; ; group++)); do
	run_step run_cli local up --shards 64 --primary-nodes 1 --no-standby --tls --memory "${budget_mib}MiB"
	run_step create_token customs --role write --write-prefix customs/
	run_step create_token billing --role write --write-prefix billing/
	wait_until run_cli --token-file "$directory/billing.token" put billing/ready value
	start_probe -token-file "$directory/customs.token" -second-token-file "$directory/billing.token" -control=$is_control -budget-mib "$budget_mib" -group "$group"
	wait_for_probe_exit
	[ -s "$directory/step.log" ] || break
	sed "s/^/$group: /" "$directory/step.log"
	delete_cluster
done
[ "$group" -gt 0 ] || report_setup_error "the probe has no flood"
report_success "the node stays within its budget, and serves a second caller, in each of $group groups of floods"
