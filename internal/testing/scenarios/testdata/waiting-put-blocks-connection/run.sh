#!/usr/bin/env bash
# A Go client reads small keys and puts 2 MiB per shard, while one chunked JSON commit is uploaded to node 1. CONTROL=1 has no upload.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --memory 1GiB --shards 3 --no-standby
# The leaderships are spread over the nodes within 2 s.
sleep 4
if is_control_run; then start_probe -control; else start_probe; fi
wait_for_probe_exit
report_success "$(get_last_line)"
