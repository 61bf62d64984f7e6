#!/usr/bin/env bash
# A one-shot with a range delete takes 12 s to upload, and conflicts with writers that later stop. It must not expire. CONTROL=1 has no writers.
source "$(dirname "$0")/../lib/common.sh"

build_probe
run_step run_cli local up --no-standby --primary-nodes 1 --shards 2 --memory 1GiB
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
