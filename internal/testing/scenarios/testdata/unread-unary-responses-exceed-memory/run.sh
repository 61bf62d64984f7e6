#!/usr/bin/env bash
# A gRPC client sends many unary Get calls for a small value, and has stopped reading its connections. CONTROL=1 reads the responses.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 256MiB --shards 1 --primary-nodes 1 --no-standby
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
