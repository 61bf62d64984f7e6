#!/usr/bin/env bash
# Writes that wait for one advisory lock must not make their shard refuse other keys. No fault is injected.
# With CONTROL=1, the Update does not lock the row of those writes.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 1GiB --shards 8 --no-standby
start_probe -lock="$(is_control_run && echo false || echo true)"
clean_up_extra() { cat "$directory/probe.log"; }
wait_for_probe_exit
report_success "$(get_last_line)"
