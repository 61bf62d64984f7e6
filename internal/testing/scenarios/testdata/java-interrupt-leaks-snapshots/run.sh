#!/usr/bin/env bash
# Java report tasks read a snapshot in try-with-resources, and are stopped with Future.cancel(true). No fault is injected.
# CONTROL=1 stops them with a flag.
# expected-failure: snapshots are pinned
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

build_java_probe
run_step run_cli local up --memory 400MiB --shards 4 --no-standby
if is_control_run; then start_java_probe flag; else start_java_probe interrupt; fi
wait_for_probe_ready
probe_result=$(get_last_line)
sleep 3
run_step run_cli snapshot list
snapshot_count=$(grep --count cancelled-report "$directory/step.log")
[ "$snapshot_count" = 0 ] || report_failure "$snapshot_count snapshots are pinned 3 s after their close; ${probe_result#ready: }"
report_success "no snapshot is pinned; ${probe_result#ready: }"
