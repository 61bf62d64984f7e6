#!/usr/bin/env bash
# A transaction locks 32 rows. Four writers queue for each of them, and hold its lock for 1 s. With CONTROL=1, the transaction locks only one of the rows.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 512MiB --shards 8 --primary-nodes 1 --no-standby
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
