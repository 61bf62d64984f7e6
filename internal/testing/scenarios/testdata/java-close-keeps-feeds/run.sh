#!/usr/bin/env bash
# A Java process opens a Client, reads one batch of a feed, and closes the Client, 16 times. With CONTROL=1, it also closes each feed.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

build_java_probe
run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --no-standby
start_java_probe "${CONTROL:-0}"
wait_for_probe_exit
report_success "$(get_last_line)"
