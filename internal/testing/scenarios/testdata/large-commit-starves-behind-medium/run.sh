#!/usr/bin/env bash
# A commit of 15 MiB competes with small writes and 24 callers that commit 3 MiB. CONTROL=1 leaves out those 24.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 256MiB --shards 16 --primary-nodes 1 --no-standby
start_probe
clean_up_extra() { cat "$directory/probe.log"; }
wait_for_probe_exit
report_success "$(get_last_line)"
