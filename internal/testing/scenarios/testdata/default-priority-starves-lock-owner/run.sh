#!/usr/bin/env bash
# gRPC callers each lock their own row, and commit an ADD to an account with the default CommitRequest.priority of zero.
# A Go Update of 100 ms locks that account with GetForUpdate. CONTROL=1 sets priority to the read timestamp, which zero is documented to mean.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --memory 512MiB --shards 4 --no-standby
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
