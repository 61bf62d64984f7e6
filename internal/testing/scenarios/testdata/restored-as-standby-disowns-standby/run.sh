#!/usr/bin/env bash
# The standby moves from node 2 to node 3 through `standby attach`. The primary is then restored from a copy of the time before,
# when it was the standby. Node 3 has all commits, so it must be promotable.
# CONTROL=1 takes the copy after the attachment.
source "$(dirname "$0")/../lib/common.sh" || exit 2

new_config=$cluster/new.toml
run_new_cli() { timeout 20 "$binary" --config "$new_config" "$@"; }
has_standby_value() { [ "$(run_new_cli get --timeout 3s --standby --max-age 0 order/1)" = "$1" ]; }
is_limit_in_force() { run_new_cli status | grep -q 'Standby lag.*(limit'; }
copy_primary() {
	run_step run_cli local pause 1
	run_step cp -a "$cluster/data/node-1" "$directory/copy"
	run_step run_cli local resume 1
}
run_step run_cli local up --shards 4 --memory 300MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_switchover
wait_until run_cli put marker value
is_control_run || copy_primary
run_step run_switchover

# `local add` only reserves the ports of node 3. The new file has that node in place of node 2.
run_step run_cli local add west
run_step run_cli local wipe 3
awk -v RS= -v ORS='\n\n' '!/\nid = 2\n/' "$cluster/plimsoll.toml" | grep -v '^joins_later' >"$new_config"
run_step run_cli standby suspend --allow-unreported-loss
run_step run_cli local kill 2
run_step run_new_cli init --node 3
"$binary" --config "$new_config" start --node 3 2>"$directory/node-3.log" &
background_pid=$!
run_step run_new_cli standby attach
wait_until is_limit_in_force
! is_control_run || copy_primary
wait_until run_new_cli put order/1 shipped
wait_until has_standby_value shipped

run_step run_cli local kill 1
run_step rm -r "$cluster/data/node-1"
run_step mv "$directory/copy" "$cluster/data/node-1"
run_step run_cli local restart 1
sleep 4
check_step "the promotion of the current standby is refused" poll_until 8 run_new_cli promote --force --site west
check_step "the promoted site lacks the last value" poll_until 10 eval '[ "$(run_new_cli get --timeout 3s order/1)" = shipped ]'
report_success "the current standby was promoted"
