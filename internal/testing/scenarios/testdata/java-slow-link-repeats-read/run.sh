#!/usr/bin/env bash
# The Java client reads one value of 4 MB over a link of 3 Mbit/s, which takes 11 s.
# With CONTROL=1, the link has 64 Mbit/s. It needs tc.
# expected-failure: the Java client fails
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

rate=3mbit
! is_control_run || rate=64mbit
grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
build_java_probe
run_step ip link set lo mtu 1500
# A single node has no peer traffic, so only the client's connection is limited.
run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --no-standby
head -c 4000000 /dev/urandom >"$directory/value"
run_step run_cli put document --file "$directory/value"
run_step tc qdisc add dev lo root tbf rate "$rate" burst 32k latency 50ms
run_step run_cli get --timeout 20s document

start_java_probe
wait_for_probe_exit
report_success "$(get_last_line)"
