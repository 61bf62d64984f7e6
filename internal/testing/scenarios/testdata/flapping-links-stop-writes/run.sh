#!/usr/bin/env bash
# In a site of six nodes, the links 1-4, 2-5 and 3-6 flap: 600 ms down, 200 ms up. Every group keeps a majority whose links work,
# so commits must continue. With CONTROL=1, the same links stay down.
# expected-failure: no commit on all shards
source "$(dirname "$0")/../lib/common.sh" || exit 2

commit_on_all_shards() { seq --format 'put key/%g value' 200 | run_cli txn --timeout 2s; }
# The pauses between the first failures let the leaderships move.
fail_links() {
	exec python3 - "${CONTROL:-0}" "$(get_address 1 http_address)" "$(get_address 2 http_address)" "$(get_address 3 http_address)" <<-'PYTHON'
		import http.client, json, sys, threading, time
		def fail_link(index, address):
		    connection = http.client.HTTPConnection(address, timeout=10)
		    time.sleep(4 * index)
		    for _ in range(75):
		        for peers, duration in ([index + 4], 0.6), ([index + 4] if sys.argv[1] == "1" else [], 0.2):
		            connection.request("PUT", "/debug/faults", json.dumps({"drop_to": peers, "drop_from": peers}))
		            connection.getresponse().read()
		            time.sleep(duration)
		for index, address in enumerate(sys.argv[2:]): threading.Thread(target=fail_link, args=(index, address)).start()
	PYTHON
}

run_step run_cli local up --memory 400MiB --shards 12 --primary-nodes 6 --standby-nodes 1 --lag-limit 3s --fault-controls
wait_until commit_on_all_shards
wait_until run_cli status --check
fail_links >"$directory/links.log" 2>&1 &
background_pid=$!
sleep 18
poll_until 20 commit_on_all_shards || {
	error=$(get_last_line)
	run_cli status --shards
	report_failure "no commit on all shards has succeeded for 20 s: $error"
}
kill -0 "$background_pid" || report_setup_error "the link faults have ended early"
report_success "commits continue"
