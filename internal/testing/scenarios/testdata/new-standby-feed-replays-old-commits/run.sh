#!/usr/bin/env bash
# The link is cut and the standby suspended. A new `watch --standby` without a token or time may start about a second before the call,
# so it must not deliver a commit that was acknowledged 10 s earlier. CONTROL=1 leaves the link up.
source "$(dirname "$0")/../lib/common.sh" || exit 2
has_printed_end() { run_cli put order/new value && grep order/new "$directory/feed.jsonl"; }

run_step run_cli local up --shards 2 --standby-nodes 1 --memory 512MiB
wait_until run_cli put start-marker value
wait_until has_value start-marker value --standby
if ! is_control_run; then
	run_step run_cli local link --cut
	run_step run_cli standby suspend --allow-unreported-loss
fi
run_step run_cli put order/old value
sleep 10
"$binary" --dir "$cluster" watch --standby --prefix order/ >"$directory/feed.jsonl" 2>"$directory/watch.log" &
background_pid=$!
poll_until 30 has_printed_end || report_setup_error "watch has printed nothing: $(cat "$directory/watch.log")"
jq --raw-output '"\(.commit_time) \(.mutations[].key)"' "$directory/feed.jsonl" | head -n 2
! grep -q order/old "$directory/feed.jsonl" || report_failure "the new feed delivered order/old, which was acknowledged 10 s before watch started"
report_success "the new feed has no commit from 10 s before its start"
