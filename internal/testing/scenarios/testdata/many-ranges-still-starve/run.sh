#!/usr/bin/env bash
# An Update that scans 100 changing ranges and takes 1 s must commit within 30 s, the default RetryTimeout. No fault is injected.
# CONTROL=1 reads the same rows with Get.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 512MiB --shards 8 --no-standby
start_probe -get="$(is_control_run && echo true || echo false)"
wait_for_probe_exit
report_success "$(get_last_line)"
