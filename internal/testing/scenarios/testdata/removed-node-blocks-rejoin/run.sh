#!/usr/bin/env bash
# The primary has moved from node 1 to node 3. Node 1 is initialized again with its own old configuration file, and runs while node 3 fails.
# After the failover, node 1 is stopped and node 3 returns. It must rejoin and export its lost commit. CONTROL=1 does not start node 1 again.
source "$(dirname "$0")/../lib/common.sh" || exit 2
has_entry() { run_cli reconcile list | grep 'put order/2'; }

run_step run_cli local up --shards 4 --memory 300MiB --primary-nodes 1 --standby-nodes 1
run_step cp "$cluster/plimsoll.toml" "$cluster/old.toml"
run_step run_cli local add east
run_step run_cli node add 3
run_step run_cli node remove 1
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
sleep 2
run_step run_cli local wipe 1
if ! is_control_run; then
	run_step "$binary" --config "$cluster/old.toml" init --node 1
	"$binary" --config "$cluster/old.toml" start --node 1 2>"$directory/node-1.log" &
	background_pid=$!
fi
run_step run_cli local link --cut
# The link would deliver what it has buffered on a connection that is still open.
sleep 2
run_step run_cli put order/2 accepted
run_step run_cli local kill 3
run_step run_cli local link --heal
is_control_run || wait_until eval 'run_cli status | grep "the primary has lost commits"'
run_step run_cli promote --force --site west
! has_value order/2 accepted 2>/dev/null || report_setup_error "the failover has not lost order/2"
if ! is_control_run; then
	sleep 2
	kill -KILL "$background_pid"
	wait "$background_pid" 2>/dev/null
	background_pid=
fi
run_step run_cli local restart 3
if ! poll_until 10 eval 'run_cli rejoin --site east && has_entry'; then
	record_failure "the old primary cannot rejoin, and its lost commit is not exported: $(get_last_line)"
	# This is the advice of the error.
	run_cli standby attach
	! poll_until 10 eval 'run_cli rejoin --site east && has_entry' || echo "standby attach has repaired it"
	cat "$directory/step.log"
fi
report_result "the old primary rejoined and exported its lost commit"
