#!/usr/bin/env bash
# The file system of node 3 stops accepting writes (fsfreeze) during a load, which ends 10 s later.
# Node 3 must stay within budgets.memory. CONTROL=1 leaves out the freeze. It attaches a loop device, so it needs root.
# expected-failure: node 3 has
source "$(dirname "$0")/../lib/common.sh" || exit 2
budget_mebibytes=512 disk=$directory/disk
clean_up_extra() { umount --lazy "$disk" 2>/dev/null; }
# A process that waits for a frozen file system cannot be killed.
trap 'fsfreeze --unfreeze "$disk" 2>/dev/null; clean_up' EXIT
get_resident_mebibytes() { awk '$1 == "VmRSS:" { print int($2 / 1024) }' "/proc/$pid/status"; }
# generate_load overwrites 1,600 rows through node 1 for 12 s.
generate_load() {
	exec python3 - "$(get_address 1 http_address)" "${VALUE_BYTES:-60000}" <<-'PYTHON'
		import http.client, itertools, os, sys, threading, time
		deadline = time.time() + 12
		def run_worker(worker_index):
		    connection = http.client.HTTPConnection(sys.argv[1], timeout=20)
		    for index in itertools.takewhile(lambda _: time.time() < deadline, itertools.count()):
		        connection.request("PUT", f"/v1/keys/row/{worker_index}/{index % 100}", os.urandom(int(sys.argv[2])))
		        connection.getresponse().read()
		for worker_index in range(16): threading.Thread(target=run_worker, args=(worker_index,)).start()
	PYTHON
}

run_step run_cli local up --no-standby --shards 64 --memory ${budget_mebibytes}MiB
run_step run_cli local down
run_step mkdir "$disk"
run_step truncate --size 2G "$directory/disk.image"
run_step mkfs.ext4 -q "$directory/disk.image"
run_step mount -o loop "$directory/disk.image" "$disk"
run_step mv "$cluster/data/node-3" "$disk/node-3"
run_step ln -s "$disk/node-3" "$cluster/data/node-3"
run_step run_cli local up
leads_shards() { run_cli status --output json | jq --exit-status '[.sites[0].shards[] | select(.leader == 3)] | length >= 20'; }
poll_until 40 leads_shards || report_setup_error "node 3 leads fewer than 20 shards"
run_step write_node_list
pid=$(jq '.nodes[] | select(.id == 3) | .pid' "$directory/nodes.json")

generate_load >"$directory/load.log" 2>&1 &
background_pid=$!
sleep 2
is_control_run || run_step fsfreeze --freeze "$disk"
wait "$background_pid"
background_pid=
idle_start=$SECONDS
while ((SECONDS - idle_start < 40)); do
	resident_mebibytes=$(get_resident_mebibytes) || report_failure "node 3 has exited"
	summary="node 3 has $resident_mebibytes MiB resident with a budget of $budget_mebibytes MiB, $((SECONDS - idle_start)) s after the last write"
	echo "$summary"
	((resident_mebibytes <= budget_mebibytes * 150 / 100)) || report_failure "$summary"
	sleep 2
done
report_success "$summary"
