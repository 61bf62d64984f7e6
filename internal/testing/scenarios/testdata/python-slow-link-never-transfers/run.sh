#!/usr/bin/env bash
# The Python client reads and writes one value of 1 MB over a link of 2 Mbit/s, which takes 4 s each way.
# With CONTROL=1, the link has 32 Mbit/s. It needs tc.
# expected-failure: (get|put) raised
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

rate=2mbit
! is_control_run || rate=32mbit
grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
run_step ip link set lo mtu 1500
# A single node has no peer traffic, so only the client's connection is limited.
run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --no-standby
head -c 1000000 /dev/urandom >"$directory/value"
run_step tc qdisc add dev lo root tbf rate "$rate" burst 32k latency 50ms
run_step run_cli put --timeout 20s document --file "$directory/value"
run_step run_cli get --timeout 20s document

start_python_probe "$directory/value"
wait_for_probe_exit
report_success "$(get_last_line)"
