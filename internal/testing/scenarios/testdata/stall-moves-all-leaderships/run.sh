#!/usr/bin/env bash
# Node 3 of three is dead, and one log write of node 2 takes 800 ms. Every commit needs both remaining disks, so a handover
# gains nothing, and node 2 must keep its leaderships. With CONTROL=1, that write takes 150 ms.
# expected-failure: one slow write caused
source "$(dirname "$0")/../lib/common.sh" || exit 2

set_faults() { run_step send_http_request 2 /debug/faults --fail --request PUT --data "$1"; }
count_elections() { run_cli status --output json | jq '[.sites[0].nodes[] | select(.id != 3) | .election_count | tonumber] | add'; }
count_led_shards() { run_cli status --output json | jq '[.sites[0].shards[] | select(.leader == 2)] | length'; }
generate_load() { for _ in {1..600}; do send_http_request 1 "/v1/keys/row/$RANDOM" --request PUT --data value; sleep 0.02; done; }

run_step run_cli local up --no-standby --shards 12 --memory 400MiB --fault-controls
wait_until run_cli status --check
sleep 3
run_step run_cli local kill 3
generate_load >/dev/null 2>&1 &
background_pid=$!
sleep 5
led_shard_count=$(count_led_shards) election_count=$(count_elections)
((led_shard_count > 0)) || report_setup_error "node 2 leads no shard"
set_faults '{"log_stalled":true}'
sleep "$(is_control_run && echo 0.15 || echo 0.8)"
set_faults '{}'
sleep 8
added_count=$(($(count_elections) - election_count))
summary="one slow write caused $added_count elections, and node 2 had led $led_shard_count shards"
((added_count < led_shard_count)) || report_failure "$summary"
report_success "$summary"
