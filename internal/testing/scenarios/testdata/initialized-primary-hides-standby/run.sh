#!/usr/bin/env bash
# The standby was once attached with `standby attach`. The primary then loses its disk, and is initialized again.
# An open client must keep its standby reads. CONTROL=1 leaves out `standby attach`.
source "$(dirname "$0")/../lib/common.sh" || exit 2
print_topology() { send_http_request 2 /v1/KeyValue/GetTopology --data '{}' | jq --compact-output '{role, timelines, attachment_count}'; }

build_probe
run_step run_cli local up --shards 4 --memory 256MiB --primary-nodes 1 --standby-nodes 1
if ! is_control_run; then
	run_step run_cli local wipe west
	run_step run_cli standby suspend --allow-unreported-loss
	run_step run_cli standby attach
	run_step run_cli local restart west
fi
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
wait_until run_cli status --check
print_topology
"$directory/probe" "$(get_address 1 client_address),$(get_address 2 client_address)" "$directory/continue" >"$directory/probe.log" 2>&1 &
background_pid=$!
wait_for_probe_ready
run_step run_cli local wipe east
run_step run_cli init --node 1
run_step run_cli local restart east
sleep 6
print_topology
wait_until has_value order/1 accepted --standby
touch "$directory/continue"
wait_for_probe_exit
report_success "the open client still reads from the standby"
