#!/usr/bin/env bash
# A Python update takes the head of a queue with a scan of limit 1, and needs 200 ms. One faster consumer takes 20 rows a second.
# No fault is injected. CONTROL=1 scans without the limit.
# expected-failure: the slow consumer made
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

run_step run_cli local up --memory 512MiB --shards 8 --no-standby
if is_control_run; then start_python_probe 0; else start_python_probe 1; fi
wait_for_probe_exit
report_success "$(get_last_line)"
