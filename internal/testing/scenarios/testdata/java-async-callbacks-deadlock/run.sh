#!/usr/bin/env bash
# A Java application starts 2,000 asynchronous commits, whose callbacks each wait for an asynchronous read. No fault is injected.
# CONTROL=1 starts 200.
# expected-failure: futures are incomplete
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

build_java_probe
run_step run_cli local up --memory 400MiB --shards 4 --no-standby
if is_control_run; then start_java_probe 200; else start_java_probe 2000; fi
wait_for_probe_exit
report_success "$(get_last_line)"
