#!/usr/bin/env bash
# The file system of node 1 stops accepting writes (fsfreeze), and the site keeps serving. Each of 15 `verify` commands must end.
# CONTROL=1 stalls only the node's log, with the fault controls. It attaches a loop device, so it needs root.
# expected-failure: verify commands have not ended
source "$(dirname "$0")/../lib/common.sh" || exit 2
disk=$directory/disk command_count=15 command_timeout_seconds=60
clean_up_extra() { umount --lazy "$disk" 2>/dev/null; }
# A process that waits for a frozen file system cannot be killed.
trap 'fsfreeze --unfreeze "$disk" 2>/dev/null; clean_up' EXIT
has_slow_disk() { run_cli status | grep 'slow disk on node 1'; }

run_step run_cli local up --no-standby --shards 6 --memory 400MiB --fault-controls
run_step run_cli local down
run_step mkdir "$disk"
run_step truncate --size 1G "$directory/disk.image"
run_step mkfs.ext4 -q "$directory/disk.image"
run_step mount -o loop "$directory/disk.image" "$disk"
run_step mv "$cluster/data/node-1" "$disk/node-1"
run_step ln -s "$disk/node-1" "$cluster/data/node-1"
run_step run_cli local up
wait_until run_cli verify

if is_control_run; then
	run_step send_http_request 1 /debug/faults --fail --request PUT --data '{"log_stalled":true}'
else
	run_step fsfreeze --freeze "$disk"
fi
run_step run_cli put order/1 accepted
wait_until has_slow_disk
pids=()
for index in $(seq $command_count); do
	cli_timeout_seconds=$command_timeout_seconds run_cli verify >"$directory/verify-$index.log" 2>&1 &
	pids+=($!)
	sleep 1
done
hung_count=0
for pid in "${pids[@]}"; do
	wait "$pid"
	(($? < 124)) || ((++hung_count))
done
tail --quiet --lines 1 "$directory"/verify-*.log | sort | uniq -c
check_step "the site accepts no write" run_cli put order/2 accepted
is_control_run && send_http_request 1 /debug/faults --request PUT --data '{}'
((hung_count == 0)) || report_failure "$hung_count of $command_count verify commands have not ended after $command_timeout_seconds s"
report_success "all $command_count verify commands have ended"
