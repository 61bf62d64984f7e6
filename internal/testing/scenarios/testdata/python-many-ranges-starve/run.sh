#!/usr/bin/env bash
# A Python update scans 24 short ranges, each of which another client keeps writing, and takes 200 ms. No fault is injected.
# CONTROL=1 scans 16 of those ranges.
# expected-failure: an update of 24 ranges
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

run_step run_cli local up --memory 512MiB --shards 8 --no-standby
if is_control_run; then start_python_probe 16; else start_python_probe 24; fi
wait_for_probe_exit
report_success "$(get_last_line)"
