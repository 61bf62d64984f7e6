#!/usr/bin/env bash
# A shard has five replicas. Its leader and one follower are cut off together. The other three are rolled back, and commit another value.
# Feeds that open on the two, 5 s after that commit, must not deliver the lost one. CONTROL=1 also cuts the two off from each other.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh"
is_control_group_complete() { run_cli status >"$directory/status" && ! grep 'rereplicate running' "$directory/status"; }

build_probe "$script_directory/../delayed-report-renews-history-lease"
run_step run_cli local up --shards 1 --memory 512MiB --fault-controls --no-standby --primary-nodes 5 --primary-replicas 5
wait_until run_cli put order/1 initial
sleep 3
wait_until is_control_group_complete
token=$(run_cli watch --snapshot --until 0s | tail -n 1 | jq --raw-output .token)
run_step run_cli local kill east
save_disks 1 2 3 4 5
run_step run_cli local restart east
wait_until run_cli put order/1 lost
sleep 2
leader=$(send_http_request 1 /v1/KeyValue/GetTopology --data '{}' | jq '.shard_leaders[0]')
others=($(seq 5 | grep -v "$leader"))
spared="$leader ${others[0]}" reverted="${others[*]:1}"
for node in $spared; do
	dropped=${reverted// /,}
	! is_control_run || dropped=$(seq 5 | grep -v "$node" | paste -s -d ,)
	run_step send_http_request "$node" /debug/faults --fail-with-body --request PUT --data "{\"drop_from\":[$dropped],\"drop_to\":[$dropped]}"
done
run_step run_cli local kill $reverted
revert_disks $reverted
run_step run_cli local restart $reverted
override_start_wait "${others[1]}"
wait_until send_http_request "${others[1]}" /v1/keys/order/1 --fail --request PUT --data kept
sleep 5
run_step "$directory/probe" -endpoint "$(get_address "$leader" client_address)" -token "$token"
cat "$directory/step.log"
lost_count=$(awk '$2 == "value=lost" { print $1 }' "$directory/step.log")
[ -z "$lost_count" ] || report_failure "$lost_count feeds that opened 5 s after the rolled-back majority's commit delivered the lost commit"
report_success "no feed has the lost commit"
