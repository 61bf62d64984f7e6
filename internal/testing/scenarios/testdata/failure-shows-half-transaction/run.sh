#!/usr/bin/env bash
# A failed condition or bound must name a key that some serial order names, in a one-shot transaction and after a read.
# Another client writes two keys of different shards together. CONTROL=1 puts both on one shard.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 512MiB --shards 8 --no-standby
for is_update in false true; do
	start_probe -update="$is_update"
	wait_for_probe_exit
done
report_success "$(get_last_line)"
