#!/usr/bin/env bash
# A Batch stream sends an Add and a Put of 2 MiB beside 100 uploaders of 4 MiB. CONTROL=1 has no uploaders.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --memory 1GiB --shards 8 --no-standby
if is_control_run; then start_probe -uploaders 0; else start_probe; fi
wait_for_probe_exit
report_success "$(get_last_line)"
