#!/usr/bin/env bash
# A primary of five nodes loses two disks. `node recover` gets one survivor's address in --endpoints.
# With CONTROL=1, it uses the configuration file.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 10 --memory 400MiB --primary-nodes 5 --standby-nodes 1
run_step run_cli put marker value
wait_until run_cli verify
target=(--endpoints "$(get_address 4 client_address)")
! is_control_run || target=(--dir "$cluster")
run_step run_cli local wipe 1 2
sleep 2
check_step "nodes 3, 4 and 5 are running, but the recovery failed" timeout 60 "$binary" "${target[@]}" node recover --lost 1,2 --force
report_success "$(get_last_line)"
