#!/usr/bin/env bash
# One of three primary nodes loses its connections to the other nodes, but clients still reach it. A Python update then makes 400 reads.
# CONTROL=1 kills that node instead.
# expected-failure: an update of 400 reads
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

run_step run_cli local up --memory 400MiB --shards 8 --no-standby --fault-controls
if is_control_run; then
	run_step run_cli local kill 3
else
	run_step send_http_request 3 /debug/faults --fail --request PUT --data '{"drop_to": [1, 2], "drop_from": [1, 2]}'
fi
sleep 3
for index in $(seq 16); do wait_until run_cli put --timeout 2s "marker/$index" value; done
start_python_probe
wait_for_probe_exit
report_success "$(get_last_line)"
