#!/usr/bin/env bash
# Node 6 of a one-copy standby returns after 3 s under a steady load of about 1 MB/s per shard. Each sync of its log takes 60 ms.
# CONTROL=1 leaves out the outage, and keeps the slow disk. DELAY_MS sets another sync time.
# expected-failure: after the return of node 6
source "$(dirname "$0")/../lib/common.sh" || exit 2
has_outage_logs() { run_cli status | grep 'outage logs\|without their rows'; }
is_promotable() { run_cli promote --dry-run --allow-fewer-replicas; }
slow_down_disk() { send_http_request 6 /debug/faults --fail --request PUT --data "{\"log_delay_ms\": ${DELAY_MS:-60}}"; }
generate_load() {
	exec python3 - "$(get_address 1 http_address)" <<-'PYTHON'
		import http.client, itertools, os, sys, threading, time
		def run_worker(worker_index):
		    connection, start = http.client.HTTPConnection(sys.argv[1], timeout=20), time.time()
		    for index in range(100 * 25):
		        time.sleep(max(start + index / 25 - time.time(), 0))
		        connection.request("PUT", f"/v1/keys/row/{worker_index}/{index % 50}", os.urandom(15000))
		        connection.getresponse().read()
		for worker_index in range(8): threading.Thread(target=run_worker, args=(worker_index,)).start()
	PYTHON
}

run_step run_cli local up --memory 1GiB --shards 3 --fault-controls
wait_until run_cli verify
generate_load >"$directory/load.log" 2>&1 &
background_pid=$!
sleep 2
if ! is_control_run; then
	run_step run_cli local kill 6
	wait_until has_outage_logs
	sleep 3
	run_step run_cli local restart 6
fi
wait_until slow_down_disk
is_control_run && sleep 20
poll_until 60 is_promotable || report_failure "60 s after the return of node 6: $(get_last_line)"
kill -0 "$background_pid" || report_setup_error "the load has ended"
report_success "the standby can be promoted"
