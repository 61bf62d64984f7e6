#!/usr/bin/env bash
# One standby node of six nodes is silent, as after a power failure. A Java client with a call timeout of 2 s starts.
# CONTROL=1 leaves that node running.
# expected-failure: failed to start
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

build_java_probe
run_step run_cli local up --memory 400MiB --shards 4 --standby-replicas 3
is_control_run || run_step run_cli local pause 6
wait_until run_cli put --timeout 2s marker value
start_java_probe
wait_for_probe_exit
report_success "$(get_last_line)"
