#!/usr/bin/env bash
# At a site's first start, node 3 answers its peers' log queries, but misses node 1's answers, and pauses before it has any entry.
# Nodes 1 and 2 acknowledge a commit, node 1 dies, and node 3 resumes. Nodes 2 and 3 are a majority, so they must serve.
# With CONTROL=1, node 1 dies only after node 3 has caught up.
# expected-failure: have served no read
source "$(dirname "$0")/../lib/common.sh" || exit 2

# order_first_contacts PID_OF_NODE_2 PID_OF_NODE_3 starts with both paused, and ends with node 3 paused.
order_first_contacts() {
	python3 - "$(get_address 1 http_address)" "$@" <<-'PYTHON'
		import http.client, json, os, signal, sys, time
		connection, second_pid, third_pid = http.client.HTTPConnection(sys.argv[1], timeout=10), int(sys.argv[2]), int(sys.argv[3])
		def set_faults(**faults):
		    connection.request("PUT", "/debug/faults", json.dumps(faults))
		    connection.getresponse().read()
		set_faults(drop_to=[3])
		os.kill(third_pid, signal.SIGCONT), time.sleep(1.5), os.kill(third_pid, signal.SIGSTOP), time.sleep(0.1)
		# Node 1's queries wait in the socket of node 3.
		set_faults(), time.sleep(0.15), set_faults(drop_to=[3])
		os.kill(second_pid, signal.SIGCONT), time.sleep(0.25)
		os.kill(third_pid, signal.SIGCONT), time.sleep(0.12), os.kill(third_pid, signal.SIGSTOP)
	PYTHON
}
get_pid() { jq ".nodes[] | select(.id == $1) | .pid" "$directory/nodes.json"; }

run_step run_cli local up --no-standby --shards 4 --memory 400MiB --fault-controls
# The order of the first contacts depends on the scheduler, so it gets several attempts.
for attempt in {1..6} ''; do
	[ -n "$attempt" ] || report_setup_error "no attempt has left node 3 without entries"
	run_step run_cli local wipe east
	for node in 1 2 3; do run_step run_cli init --node "$node"; done
	run_step run_cli local restart 2 3
	sleep 0.5
	run_step run_cli local pause 2 3
	run_step run_cli local restart 1
	run_step write_node_list
	run_step order_first_contacts "$(get_pid 2)" "$(get_pid 3)"
	! timeout 8 "$binary" --endpoints "$(get_address 2 client_address)" put --timeout 6s order/1 accepted || break
done
if is_control_run; then
	run_step send_http_request 1 /debug/faults --fail --request PUT --data '{}'
	run_step kill -CONT "$(get_pid 3)"
	wait_until run_cli status --check
fi
run_step run_cli local kill 1
run_step kill -CONT "$(get_pid 3)"
poll_until 20 has_value order/1 accepted || {
	run_cli status --shards
	report_failure "nodes 2 and 3 have served no read for 20 s: $(get_last_line)"
}
report_success "nodes 2 and 3 serve"
