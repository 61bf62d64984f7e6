#!/bin/bash
# The wall clocks of the standby's nodes are 8 hours ahead, and it becomes the primary. With CONTROL=1, they are right.
source "$(dirname "$0")/../lib/common.sh" || exit 2
is_absent() { run_cli export --prefix "$1" >"$directory/rows" && [ ! -s "$directory/rows" ]; }

run_step test "$(uname -m)" = x86_64
run_step run_cli local up --shards 2 --standby-replicas 3 --memory 256MiB
if ! is_control_run; then
	run_step run_cli local pause west
	for node_pid in $(run_cli local list --output json | jq '.nodes[3:][].pid'); do
		run_step python3 "$script_directory/../lib/shift_clock.py" "$node_pid" -28800
	done
	run_step run_cli local resume west
fi
run_step run_cli put event/1 arrived
run_step run_cli put quote/1 "{\"until\":$(($(date +%s) + 3600))}"
run_step run_cli policy set --prefix event/ --ttl 1h
run_step run_cli policy set --prefix quote/ --ttl 0 --ttl-field until
run_step run_cli policy set --prefix marker/ --ttl 1s
run_step run_cli put marker/1 value
wait_until is_absent marker/

run_step run_switchover
# The first passes of the new leaders precede the expiry of this row.
run_step run_cli put marker/2 value
wait_until is_absent marker/
has_value event/1 arrived || record_failure "a row with a TTL of an hour has expired"
! is_absent quote/ || record_failure "a row whose JSON time is an hour ahead has expired"
report_result "no row has expired early"
