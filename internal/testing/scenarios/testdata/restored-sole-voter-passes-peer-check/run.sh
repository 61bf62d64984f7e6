#!/usr/bin/env bash
# After `node recover --lost 2,3`, those nodes start with empty disks, as the runbook says. While stalled logs keep them learners, node 1 is restored from a snapshot
# with --restored, and the standby is unreachable. No read may miss the commit that followed the snapshot. CONTROL=1 lets the rebuild end before the snapshot.
# With ORIGINAL=1, the original of node 1 keeps running beside the witness, and only one side may acknowledge writes. STANDBY=4 leaves the standby reachable.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/machines.sh" || exit 2
source "$(dirname "$0")/../lib/control_move.sh" || exit 2
cli_timeout_seconds=60

FAULT_CONTROLS=1 SHARDS=1 start_cluster "1 2 3" 4
# The rows make the rebuild outlast the request that stalls the logs.
head -c 700000 /dev/urandom | base64 -w 0 >"$directory/value"
for index in {1..40}; do wait_until call_key 1 large/$index -X PUT --data-binary "@$directory/value"; done
sleep 2
stop_machines 2 3
rm -rf "$directory"/m[23]/data/*
run_step run_cli_on 1 node recover --lost 2,3 --force
wait_until write_key 1 k/0 old
set_groups "1 4 20"
start_machines 2 3
is_control_run || for node in 2 3; do set_log_stalled $node true; done
set_groups "1 2 3 4 20"
if is_control_run; then wait_until_healthy 1; else sleep 6; fi
create_machines 1a
signal_machines STOP 1
copy_disk 1 1a
if [ -n "${ORIGINAL:-}" ]; then
	set_groups "1 20" "1a 2 3 4"
	signal_machines CONT 1
else
	signal_machines CONT 1
	wait_until write_key 1 k/0 new
	sleep 2
	stop_machines 1
	set_groups "1a 2 3 20 ${STANDBY:-}"
fi
start_restored 1a
for node in 2 3; do set_log_stalled $node false; done
if [ -n "${ORIGINAL:-}" ]; then
	sleep 4
	cli_timeout_seconds=10 run_cli_only_on 1 standby suspend
	poll_until 15 write_key 2 k/0 copy || report_success "the copy's side accepts no write: $(get_last_line)"
	sleep 10
	write_key 1 k/1 original >/dev/null && write_key 2 k/1 copy >/dev/null || report_success "only one side acknowledges writes"
	report_failure "both sides acknowledge writes without an override: k/1 is $(read_key 1 k/1) on node 1 and $(read_key 2 k/1) on node 2"
fi
poll_until 20 read_key 1a k/0 || report_success "the site serves no read: $(get_last_line)"
value=$(get_last_line)
[ "$value" = new ] || report_failure "k/0 is $value after the acknowledged value new; a write returns: $({ write_key 1a k/1 later && echo acknowledged; } | tr -d '\n')"
report_success "the read has the commit"
