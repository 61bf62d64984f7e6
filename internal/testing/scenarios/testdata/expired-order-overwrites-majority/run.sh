#!/usr/bin/env bash
# `node recover --lost 2` runs, node 2 returns empty and becomes a voter, and the order expires. Later, node 2's disk is reverted in place,
# and the nodes 1 and 2 acknowledge a write while node 3 is cut off. Node 3 returns while node 2 is down for 10 s.
# CONTROL=1 restarts the nodes 1 and 3 after the recovery, which clears their lists of lost nodes.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/disk_snapshots.sh" || exit 2

set_faults() { run_step send_http_request "$1" /debug/faults --fail --request PUT --data "$2"; }
put_value() { send_http_request "$1" /v1/keys/order --fail --max-time 2 --request PUT --data "$2"; }

run_step run_cli local up --memory 512MiB --shards 1 --fault-controls --no-standby
wait_until run_cli put order initial
wait_until is_primary_replicated
run_step run_cli local wipe 2 3
# Node 1 must not remain the leader, or `node recover --lost 2` finds no group to recover.
run_step run_cli local kill 1
run_step run_cli local restart 1
run_step run_cli local restart 3
sleep 2
run_step run_cli node recover --lost 2 --force --allow-unreported-loss
run_step run_cli local restart 2
wait_until is_primary_replicated
wait_until run_cli status --check
if is_control_run; then
	run_step run_cli local kill 1 3
	run_step run_cli local restart 1 3
fi
# The order expires after 10 s.
sleep 11
wait_until run_cli status --check

run_step run_cli local kill 2
save_disks 2
set_faults 1 '{"drop_to":[2,3],"drop_from":[2,3]}'
# Three elections give node 3 a higher term than the rolled-back majority reaches.
for _ in 1 2 3; do
	run_step run_cli local restart 2
	override_start_wait 2
	wait_until put_value 3 before-rollback
	run_step run_cli local kill 2
	sleep 2
done
set_faults 3 '{"drop_to":[1,2],"drop_from":[1,2]}'
revert_disks 2
set_faults 1 '{}'
run_step run_cli local restart 2
override_start_wait 2
wait_until put_value 1 after-rollback
sleep 1
run_step run_cli local kill 2
sleep 1
set_faults 3 '{}'
sleep 10
run_step run_cli local restart 2
sleep 5
! grep -q 'has diverged from its group and is rebuilt" node=1 group=0' "$cluster/logs/node-1.log" || record_failure "node 1 was rebuilt from the minority"
if poll_until 30 run_cli get order --timeout 2s; then
	[ "$(get_last_line)" = after-rollback ] || record_failure "the key has '$(get_last_line)' instead of the acknowledged 'after-rollback'"
else
	record_failure "the shard serves no read for 30 s with all nodes running"
fi
report_result "the majority's write is live"
