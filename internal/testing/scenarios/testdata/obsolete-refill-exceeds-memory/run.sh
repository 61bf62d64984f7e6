#!/usr/bin/env bash
# Node 6 of a one-copy standby returns while the holder of its outage log is paused for 5 s, and starts a slow refill.
# It then catches up from that log, under 6 MB/s of writes to its shard. CONTROL=1 leaves out the pause.
# Node 7 stays down. Without its outage log, a round of refills cancels the refill by accident in about half of the runs.
# expected-failure: node 6 has
# intermittent: the refill must start just as the node catches up
source "$(dirname "$0")/../lib/common.sh" || exit 2
budget_kibibytes=$((256 * 1024))
has_outage_logs() { run_cli status | grep '2 shards without their rows'; }
# generate_load TAG overwrites 12,000 rows of the shard of that hash tag, for 90 s.
generate_load() {
	exec python3 - "$(get_address 1 http_address)" "$1" <<-'PYTHON'
		import http.client, itertools, os, sys, threading, time
		def run_worker(worker_index):
		    connection, start = http.client.HTTPConnection(sys.argv[1], timeout=40), time.time()
		    for index in itertools.takewhile(lambda _: time.time() < start + 90, itertools.count()):
		        time.sleep(max(start + index / 35 - time.time(), 0))
		        connection.request("PUT", f"/v1/keys/row/%7B{sys.argv[2]}%7D/{worker_index}/{index % 1000}", os.urandom(15000))
		        connection.getresponse().read()
		for worker_index in range(12): threading.Thread(target=run_worker, args=(worker_index,)).start()
	PYTHON
}

run_step run_cli local up --memory 256MiB --shards 4 --standby-nodes 4 --refill-rate 100KB --witness
wait_until run_cli verify
run_step run_cli local kill 6 7
wait_until has_outage_logs
for tag in {1..30} ''; do
	shard=$(run_cli get --standby --timeout 1s "row/{$tag}" 2>&1 | sed -n 's/.*replica of shard \([0-9]*\) .*(nodes \[6\]).*/\1/p')
	[ -z "$shard" ] || break
done
[ -n "$tag" ] || report_setup_error "no hash tag belongs to the shard of node 6"
generate_load "$tag" >"$directory/load.log" 2>&1 &
background_pid=$!
sleep 4
holder=$(find "$cluster/data" -name "outage-$shard-*" | grep -o 'node-[0-9]*' | head -n 1 | cut -d - -f 2)
is_control_run || run_step run_cli local pause "$holder"
run_step run_cli local restart 6
sleep 5
is_control_run || run_step run_cli local resume "$holder"
run_step write_node_list
pid=$(jq '.nodes[] | select(.id == 6) | .pid' "$directory/nodes.json")
for _ in {1..70}; do
	sleep 1
	resident_kibibytes=$(awk '$1 == "VmRSS:" { print $2 }' "/proc/$pid/status") || report_failure "node 6 has exited"
	((resident_kibibytes <= budget_kibibytes * 3 / 2)) ||
		report_failure "node 6 has $((resident_kibibytes / 1024)) MiB resident with a budget of 256 MiB: $(send_http_request 6 /metrics | grep '^plimsoll_delta' | paste -s -d ' ')"
done
report_success "node 6 has $((resident_kibibytes / 1024)) MiB resident with a budget of 256 MiB"
