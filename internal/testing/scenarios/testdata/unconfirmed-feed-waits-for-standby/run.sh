#!/usr/bin/env bash
# The standby stops while an application writes to one shard for 6 s, within the lag limit. `watch --unconfirmed`
# must print every acknowledged commit without the standby. With CONTROL=1, the standby keeps running.
# expected-failure: watch --unconfirmed has printed
# intermittent: the feed must be reading when the standby stops
source "$(dirname "$0")/../lib/common.sh"

count_delivered() { grep --count '"key":"order/' "$directory/feed.jsonl"; }
has_delivered_all() { [ "$(count_delivered)" = "$acknowledged_count" ]; }

run_step run_cli local up --shards 16 --witness --standby-nodes 1 --memory 512MiB
"$binary" --dir "$cluster" watch --unconfirmed --resolved 1s >"$directory/feed.jsonl" 2>"$directory/feed.log" &
background_pid=$!
wait_until grep --quiet resolved "$directory/feed.jsonl"

is_control_run || run_step run_cli local kill west
acknowledged_count=0 deadline=$((SECONDS + 6))
while [ $SECONDS -lt $deadline ] && run_cli put "order/{1}/$acknowledged_count" booked >/dev/null; do
	acknowledged_count=$((acknowledged_count + 1))
	sleep 0.1
done
[ "$acknowledged_count" -gt 0 ] || report_setup_error "no write was acknowledged"

poll_until 30 has_delivered_all ||
	report_failure "watch --unconfirmed has printed $(count_delivered) of $acknowledged_count acknowledged commits after 30 s, with the errors [$(cat "$directory/feed.log")]"
report_success "watch --unconfirmed has printed all $acknowledged_count commits"
