#!/usr/bin/env bash
# Two different requests with one transaction ID commit on different shards at the same timestamp. A gRPC consumer resumes after the first, with the token that feed.proto describes. CONTROL=1 gives each its own ID.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 512MiB --shards 2 --primary-nodes 1 --no-standby
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
