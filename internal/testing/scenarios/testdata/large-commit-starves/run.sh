#!/usr/bin/env bash
# A commit of 15 MiB competes with a steady load of smaller writes, which keeps the memory for unmerged commits in use. CONTROL=1 leaves out that load.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 256MiB --shards 16 --primary-nodes 1 --no-standby
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
