#!/usr/bin/env bash
# gRPC callers each lock their own row, and commit an ADD to an account. Another gRPC caller locks that account for 300 ms.
# All use random tokens and the default CommitRequest.priority. CONTROL=1 sets priority to the first read timestamp.
source internal/testing/scenarios/testdata/lib/common.sh || exit 2
build_probe
run_step run_cli local up --memory 512MiB --shards 4 --no-standby
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
