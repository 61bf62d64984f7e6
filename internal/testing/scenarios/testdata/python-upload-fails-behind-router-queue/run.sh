#!/usr/bin/env bash
# The Python client commits 4 MB over a link of 2 Mbit/s, with a loss-based congestion control. The router queues 1,000 packets,
# which is Linux's default queue length. With CONTROL=1, it queues 50 ms. It needs tc.
# expected-failure: OutcomeUnknownError|UnavailableError
# intermittent: a ping must meet the full queue
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2
slow_device=to-server
source "$script_directory/../lib/router.sh" || exit 2

nsenter -t "$client_id" -n "$python" "$script_directory/probe.py" "$(list_endpoints)" "$cluster/tls/ca.crt" "$cluster/tls/client-admin.pem" >"$directory/probe.log" 2>&1 &
background_pid=$!
wait_for_probe_exit
report_success "$(get_last_line)"
