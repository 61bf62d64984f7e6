#!/usr/bin/env bash
# One commit of 300 kB over an uplink of 2 Mbit/s without loss. CONTROL=1 uses 32 Mbit/s.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --memory 512MiB --shards 4 --primary-nodes 1 --no-standby
bytes_per_second=250000
! is_control_run || bytes_per_second=4000000
"$directory/probe" -endpoint "$(get_address 1 client_address)" -rate "$bytes_per_second" -count 1 -size 300000 -timeout 20s >"$directory/probe.log" 2>&1 &
background_pid=$!
wait_for_probe_exit
report_success "$(get_last_line)"
