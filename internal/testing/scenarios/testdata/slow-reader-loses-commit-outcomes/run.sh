#!/usr/bin/env bash
# 100 Batch streams receive 400 KB/s each without a pause, read values of 2 MB and commit. Every commit must be answered. CONTROL=1 has no rate limit.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --no-standby --primary-nodes 1 --shards 2 --memory 512MiB
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
