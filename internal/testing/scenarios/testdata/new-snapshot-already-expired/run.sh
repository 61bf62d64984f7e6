#!/usr/bin/env bash
# One standby node pauses for 2.5 s while OpenSnapshot, with a TTL of 1 s, pins the standby. CONTROL=1 pauses no node.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --shards 6 --memory 512MiB
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
start_probe
wait_for_probe_exit
cat "$directory/probe.log"
report_success "each new snapshot was readable"
