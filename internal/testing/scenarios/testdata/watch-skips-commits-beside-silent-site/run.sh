#!/usr/bin/env bash
# The standby is silent and suspended, so `watch` waits 2 s for it before it fixes its start. A commit that is sent after
# `watch` has connected to the primary must be in the feed. CONTROL=1 kills the standby, whose ports then refuse connections.
source "$(dirname "$0")/../lib/common.sh" || exit 2
run_step hash ss
is_connected() { ss --no-header --tcp --processes state established dst "$(get_address 1 client_address)" | grep "pid=$background_pid,"; }
has_printed_end() { run_cli put order/end value && grep order/end "$directory/feed.jsonl"; }

run_step run_cli local up --shards 2 --primary-nodes 3 --standby-nodes 1 --memory 512MiB
wait_until run_cli put start-marker value
if is_control_run; then run_step run_cli local kill west; else run_step run_cli local pause west; fi
run_step run_cli standby suspend --allow-unreported-loss
wait_until run_cli put start-marker value

"$binary" --dir "$cluster" watch --prefix order/ >"$directory/feed.jsonl" 2>"$directory/watch.log" &
background_pid=$!
wait_until is_connected
sleep 0.5
run_step send_http_request 1 /v1/keys/order/1 --fail --request PUT --data booked
poll_until 30 has_printed_end || report_setup_error "watch has printed nothing: $(cat "$directory/watch.log")"
jq --raw-output '.mutations[].key' "$directory/feed.jsonl"
grep -q '"order/1"' "$directory/feed.jsonl" || report_failure "the feed lacks order/1, which was sent 0.5 s after watch had connected to the primary"
report_success "the feed has the commit that followed the start of watch"
