#!/usr/bin/env bash
# Node 6 of a one-copy standby is paused until its shards are refilled on the others. The primary is lost, and the standby is promoted.
# Node 6 resumes during a pause of node 4, which has one of those shards. CONTROL=1 resumes it before that pause.
# FAULT=kill kills and restarts node 4 instead.
source "$(dirname "$0")/../lib/common.sh" || exit 2
fault=${FAULT:-pause}
is_evacuated() { run_cli status | grep 'rereplicate succeeded'; }
write_rows() {
	local statements=()
	for index in {1..12}; do statements+=("put k/$index $1"); done
	run_step run_cli txn "${statements[@]}"
}

run_step run_cli local up --shards 6 --memory 256MiB --rereplication-delay 3s
write_rows old
wait_until has_value k/3 old --standby
sleep 1
run_step run_cli local pause 6
sleep 2
write_rows logged
wait_until is_evacuated
sleep 3
run_step run_cli local kill east
run_step run_cli promote --force --allow-fewer-replicas
write_rows new
! is_control_run || { run_step run_cli local resume 6; sleep 3; }
run_step run_cli local "$fault" 4
is_control_run || run_step run_cli local resume 6
sleep 4
# The key k/3 is on shard 2, which has moved from node 6 to node 4.
for node in 5 6; do send_http_request "$node" /v1/keys/k/3 --max-time 1 >/dev/null 2>&1; done
sleep 5
run_step run_cli local "$([ "$fault" = pause ] && echo resume || echo restart)" 4
sleep 12
failure_count=0
for _ in {1..20}; do
	for node in 4 5 6; do
		reply=$(send_http_request "$node" /v1/keys/k/3 --max-time 1 2>&1)
		[ "$reply" = new ] || failure_count=$((failure_count + 1)) last_failure=${reply:0:70}
	done
	sleep 0.2
done
((failure_count == 0)) ||
	report_failure "12 s after all nodes of west have returned, $failure_count of 60 reads fail: $last_failure $(run_cli status | grep -m 1 'west is fenced')"
report_success "the promoted site serves every read"
