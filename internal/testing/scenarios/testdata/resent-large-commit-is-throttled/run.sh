#!/usr/bin/env bash
# A unary commit of 100 kB with an ID succeeds, and is sent again beside 100 uploaders of 4 MB. CONTROL=1 has no uploaders.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --memory 1GiB --shards 4 --primary-nodes 1 --no-standby
uploader_count=100
! is_control_run || uploader_count=0
"$directory/probe" -endpoint "$(get_address 1 client_address)" -uploaders "$uploader_count" >"$directory/probe.log" 2>&1 &
background_pid=$!
wait_for_probe_exit
report_success "$(get_last_line)"
