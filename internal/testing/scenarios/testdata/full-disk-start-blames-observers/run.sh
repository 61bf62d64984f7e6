#!/usr/bin/env bash
# Node 1 restarts while its disk is full, and all of its observers run. `status` must not name them as the cause, and
# advise the override. With CONTROL=1, the disk has space again at the restart.
source "$(dirname "$0")/../lib/common.sh" || exit 2
disk=$directory/disk
clean_up_extra() { umount --lazy "$disk" 2>/dev/null; }
fill_disk() { while :; do cat /dev/zero >>"$disk/other-data"; sleep 0.02; done; }
# The last segment can still have had room for the start.
names_disk() { run_cli status | grep --extended-regexp 'until the disk of node 1 has synced|(disk space|slow disk).* node 1'; }
has_stalled_log() { run_cli status | grep 'slow disk on node 1'; }

run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1
run_step run_cli local down
run_step sed -i 's/^log_retention = .*/log_retention = "16MiB"/' "$cluster/plimsoll.toml"
for node in 1 2 3 4; do run_step rm -rf "$cluster/data/node-$node"; done
run_step mkdir "$disk"
run_step mount -t tmpfs -o size=300M tmpfs "$disk"
run_step mkdir "$disk/node-1"
run_step ln -s "$disk/node-1" "$cluster/data/node-1"
for node in 1 2 3 4; do run_step run_cli init --node "$node"; done
run_step run_cli local up
wait_until run_cli status --check

fill_disk 2>/dev/null &
background_pid=$!
sleep 2
# Small writes leave little room in the last segment.
timeout 60 python3 - "$(get_address 2 http_address)" >/dev/null 2>&1 <<-'PYTHON' &
	import http.client, itertools, os, sys
	connection = http.client.HTTPConnection(sys.argv[1], timeout=20)
	for index in itertools.count():
	    connection.request("PUT", f"/v1/keys/row/{index % 100}", os.urandom(8000))
	    connection.getresponse().read()
PYTHON
load_pid=$!
poll_until 60 has_stalled_log || report_setup_error "the log of node 1 has not stalled after 60 s"
kill "$load_pid"
# The last segment can have room for a few small writes, which further starts use up.
for _ in {1..6}; do
	run_step run_cli local kill 1
	run_step run_cli local restart 1
	sleep 1
done
run_step run_cli local kill 1
if is_control_run; then
	{ kill "$background_pid"; wait "$background_pid"; } 2>/dev/null
	background_pid=
	run_step rm "$disk/other-data"
fi
run_step run_cli local restart 1
sleep 8
run_step run_cli status
sed -n '/^Problems/,$p' "$directory/step.log"
finding=$(grep --max-count 1 'until more observers vouch.*waits for node' "$directory/step.log") && report_failure "status blames observers that run:$finding"
if ! is_control_run && ! run_cli status --check >/dev/null 2>&1; then
	check_step "status does not name the disk" poll_until 20 names_disk
fi
report_success "status blames no observer"
