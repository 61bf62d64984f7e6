#!/usr/bin/env bash
# Batch streams each read a value of 1 MB and receive no response. The node must stay within its memory budget. CONTROL=1 receives the responses.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --no-standby --primary-nodes 1 --shards 2 --memory 512MiB
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
