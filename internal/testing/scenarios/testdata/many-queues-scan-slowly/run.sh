#!/usr/bin/env bash
# A consumer polls 40 queues of one shard in turn. A scan from a queue's head must not slow as its deletions accumulate.
# With CONTROL=1, there are 30 queues.
# expected-failure: a scan from the head took
# intermittent: it compares two times
source "$(dirname "$0")/../lib/common.sh"

build_probe
run_step run_cli local up --no-standby --shards 4 --memory 1500MiB
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
