#!/usr/bin/env bash
# Node 3 receives its peers' messages 5 s late. Meanwhile nodes 1 and 2 are rolled back, and commit another value.
# Feeds that open on node 3 after that commit must not deliver the lost one. CONTROL=1 drops the messages instead of delaying them.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh"

build_probe
run_step run_cli local up --shards 1 --memory 512MiB --fault-controls --no-standby
wait_until run_cli put order/1 initial
token=$(run_cli watch --snapshot --until 0s | tail -n 1 | jq --raw-output .token)
run_step run_cli local kill east
save_disks 1 2
run_step run_cli local restart east
wait_until run_cli put order/1 lost
sleep 1
faults='{"receive_delay_ms":5000}'
! is_control_run || faults='{"drop_from":[1,2]}'
run_step send_http_request 3 /debug/faults --fail-with-body --request PUT --data "$faults"
# The history lease of node 3 expires, and its peers answer its poll.
sleep 1.5
run_step run_cli local kill 1 2
revert_disks 1 2
sleep 1.2
run_step run_cli local restart 1 2
override_start_wait 2
wait_until send_http_request 1 /v1/keys/order/1 --fail --request PUT --data kept
run_step "$directory/probe" -endpoint "$(get_address 3 client_address)" -token "$token"
cat "$directory/step.log"
lost_count=$(awk '$2 == "value=lost" { print $1 }' "$directory/step.log")
[ -z "$lost_count" ] || report_failure "$lost_count feeds that opened after the rolled-back majority's commit delivered the lost commit"
report_success "no feed has the lost commit"
