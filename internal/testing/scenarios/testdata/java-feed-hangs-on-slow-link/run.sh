#!/usr/bin/env bash
# A Java feed reaches a transaction of 4 MB over a link of 2 Mbit/s, on which that takes 17 s.
# With CONTROL=1, the link has 32 Mbit/s. It needs tc.
# expected-failure: readBatch has neither
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

rate=2mbit
! is_control_run || rate=32mbit
grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
build_java_probe
run_step ip link set lo mtu 1500
# A single node has no peer traffic, so only the client's connections are limited.
run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --no-standby
run_step run_cli put start-marker value
run_step bash -o pipefail -c '"$@" | tail -n 1 | jq --exit-status --raw-output .token' _ "$binary" --dir "$cluster" watch --snapshot --until 0s
resume_token=$(get_last_line)
head -c 4000000 /dev/urandom >"$directory/value"
run_step run_cli put document --file "$directory/value"
run_step tc qdisc add dev lo root tbf rate "$rate" burst 32k latency 50ms

start_java_probe "$resume_token"
wait_for_probe_exit
report_success "$(get_last_line)"
