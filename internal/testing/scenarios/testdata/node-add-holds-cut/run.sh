#!/usr/bin/env bash
# `node add` grows a healthy primary under a light load of cross-shard commits. There is no fault.
# The cut must advance while leaderships move: from a lag of 8 s, writes are refused.
# CONTROL=1 keeps each commit on one shard.
source "$(dirname "$0")/../lib/common.sh" || exit 2
# generate_load prints the number of refusals for lag, and the first of them, once the file stop exists.
generate_load() {
	exec python3 - "$(get_address 1 http_address)" "$directory/stop" "${CONTROL:-0}" <<-'PYTHON'
		import base64, http.client, itertools, json, os, sys, threading, time
		indexes, refusals = itertools.count(), []
		def run_worker():
		    connection = http.client.HTTPConnection(sys.argv[1], timeout=20)
		    while not os.path.exists(sys.argv[2]):
		        index = next(indexes)
		        tag = f"{{{index}}}" if sys.argv[3] == "1" else index
		        keys = [base64.b64encode(f"account/{tag}/{part}".encode()).decode() for part in range(3)]
		        connection.request("POST", "/v1/KeyValue/Commit", json.dumps({"mutations": [{"kind": "ADD", "key": key, "amount": 1} for key in keys]}))
		        response = connection.getresponse()
		        if b"standby's lag" in (body := response.read()): refusals.append(json.loads(body)["message"])
		        time.sleep(0.01)
		workers = [threading.Thread(target=run_worker) for _ in range(16)]
		for worker in workers: worker.start()
		for worker in workers: worker.join()
		print(len(refusals), "of", next(indexes), "commits were refused", *refusals[:1])
	PYTHON
}
sample_lag() { until [ -e "$directory/stop" ]; do send_http_request 1 /metrics | awk '/^plimsoll_standby_lag_seconds/ { print $NF }'; sleep 0.25; done; }

run_step run_cli local up --memory 1GiB --shards 192
added_ids=$(seq 7 11)
for _ in $added_ids; do run_step run_cli local add east; done
generate_load >"$directory/load.log" 2>&1 &
background_pid=$!
sleep 2
sample_lag >"$directory/lag.log" &
cli_timeout_seconds=120 run_step run_cli node add $added_ids
sleep 2
touch "$directory/stop"
wait
background_pid=
highest_lag=$(sort -g "$directory/lag.log" | tail -n 1)
[ -n "$highest_lag" ] || report_setup_error "node 1 reported no lag"
summary="the highest lag was $highest_lag s, and $(tail -n 1 "$directory/load.log")"
[[ $(tail -n 1 "$directory/load.log") == "0 of "* && ${highest_lag%.*} -lt 8 ]] || report_failure "during node add, $summary"
report_success "$summary"
