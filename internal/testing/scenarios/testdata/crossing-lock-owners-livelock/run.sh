#!/usr/bin/env bash
# 24 transfers of about 300 ms between two accounts must commit within 30 s. No fault is injected.
# CONTROL=1 puts both accounts on one shard.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 512MiB --shards 8 --no-standby
start_probe -same-shard="$(is_control_run && echo true || echo false)"
wait_for_probe_exit
report_success "$(get_last_line)"
