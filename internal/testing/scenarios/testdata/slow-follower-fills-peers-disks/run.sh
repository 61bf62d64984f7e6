#!/usr/bin/env bash
# Each log write of node 3 takes 2 s, while clients overwrite 8 MB of rows at 10 MB/s. With log_retention = "16MiB", the healthy
# nodes 1 and 2 must stay above min_free_disk on their disks of 600 MiB. With CONTROL=1, node 3 is dead in place of slow.
# expected-failure: free space fell
source "$(dirname "$0")/../lib/common.sh" || exit 2
clean_up_extra() { umount --lazy "$directory"/disk-{1,2} 2>/dev/null; }
generate_load() {
	exec python3 - "$(get_address 1 http_address)" <<-'PYTHON'
		import http.client, itertools, os, sys, threading, time
		def run_worker(worker_index):
		    connection, start = http.client.HTTPConnection(sys.argv[1], timeout=20), time.time()
		    for index in itertools.takewhile(lambda _: time.time() < start + 85, itertools.count()):
		        time.sleep(max(start + index / 25 - time.time(), 0))
		        connection.request("PUT", f"/v1/keys/row/{worker_index}/{index % 20}", os.urandom(50000))
		        response = connection.getresponse()
		        if b"disk space" in response.read(): print("refused", flush=True)
		for worker_index in range(8): threading.Thread(target=run_worker, args=(worker_index,)).start()
	PYTHON
}
get_lowest_free_mebibytes() { df -m --output=avail "$directory"/disk-{1,2} | tail -n 2 | sort -n | head -n 1 | tr -d ' '; }

run_step run_cli local up --no-standby --shards 2 --memory 1GiB --fault-controls
run_step run_cli local wipe east
run_step sed -i 's/^log_retention = .*/log_retention = "16MiB"/; s/^min_free_disk = .*/min_free_disk = "128MiB"/' "$cluster/plimsoll.toml"
for node in 1 2; do
	run_step mkdir "$directory/disk-$node"
	run_step mount -t tmpfs -o size=600M tmpfs "$directory/disk-$node"
	run_step rm -rf "$cluster/data/node-$node"
	run_step ln -s "$directory/disk-$node" "$cluster/data/node-$node"
done
for node in 1 2 3; do run_step run_cli init --node "$node"; done
run_step run_cli local restart east
wait_until run_cli status --check
if is_control_run; then run_step run_cli local kill 3; else run_step send_http_request 3 /debug/faults --fail --request PUT --data '{"log_delay_ms":2000}'; fi

generate_load >"$directory/load.log" 2>&1 &
background_pid=$!
lowest_mebibytes=600
while kill -0 "$background_pid" 2>/dev/null && ((lowest_mebibytes >= 128)); do
	free_mebibytes=$(get_lowest_free_mebibytes)
	((free_mebibytes >= lowest_mebibytes)) || lowest_mebibytes=$free_mebibytes
	sleep 0.05
done
sleep 3
summary="the healthy nodes' free space fell to $lowest_mebibytes MiB with min_free_disk = 128 MiB, and they refused $(grep -c refused "$directory/load.log") writes for disk space"
((lowest_mebibytes >= 128)) || report_failure "$summary"
report_success "$summary"
