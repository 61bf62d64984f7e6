#!/usr/bin/env bash
# Site "north" (node 3) replaces the standby "west", whose node keeps running. The primary is lost later. CONTROL=1 stops "west".
# expected-failure: has not taken over
source "$(dirname "$0")/../lib/common.sh" || exit 2
new_config=$cluster/new.toml
run_new_cli() { timeout 30 "$binary" --config "$new_config" "$@"; }
is_north_armed() { run_new_cli status --output json | jq --exit-status '.sites[] | select(.site == "north") | .auto_failover.armed'; }

run_step run_cli local up --shards 4 --memory 256MiB --primary-nodes 1 --standby-nodes 1 --witness --auto-failover-delay 2s
run_step run_cli put order/1 accepted
# `local add` only reserves the ports of node 3.
run_step run_cli local add west
run_step run_cli local wipe 3
awk -v RS= -v ORS='\n\n' '!/\nid = 2\n/' "$cluster/plimsoll.toml" | grep -v '^joins_later' | sed 's/"west"/"north"/; s/\bwest = /north = /' >"$new_config"
run_step run_new_cli init --node 3
"$binary" --config "$new_config" start --node 3 2>"$directory/node-3.log" &
background_pid=$!
run_step run_cli standby suspend
run_step run_new_cli standby attach --site east
wait_until is_north_armed
! is_control_run || run_step run_cli local kill west
run_step run_new_cli put order/1 shipped
wait_until run_new_cli get --standby order/1
sleep 2

run_step run_cli local kill east
poll_until 30 run_new_cli put --timeout 3s order/1 delivered || {
	run_new_cli status
	report_failure "north has not taken over 30 s after the loss of the primary, with a delay of 2 s; armed: $(is_north_armed)"
}
report_success "north has taken over"
