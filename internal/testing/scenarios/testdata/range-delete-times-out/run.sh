#!/usr/bin/env bash
# The nodes are 3 ms apart each way. A range of 100,000 rows of 4 KiB is within the limits of a range delete, which must
# succeed through any node. With CONTROL=1, the same keys have values of 100 bytes.
# expected-failure: attempts to delete
# intermittent: a fast machine lists the rows in time
source "$(dirname "$0")/../lib/common.sh"

value_bytes=4096
! is_control_run || value_bytes=100

build_probe
run_step run_cli local up --no-standby --shards 8 --memory 2GiB --fault-controls
start_probe -value-bytes "$value_bytes" -marker "$directory/delayed"
wait_for_probe_ready
for node_id in 1 2 3; do
	run_step send_http_request "$node_id" /debug/faults --fail -X PUT -H 'Content-Type: application/json' --data '{"receive_delay_ms":3}'
done
run_step touch "$directory/delayed"
wait_for_probe_exit
report_success "$(get_last_line)"
