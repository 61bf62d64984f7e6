#!/usr/bin/env bash
# West has three replicas. While its node 4 is down, a feed of confirmed commits delivers order/2. East and the disks of nodes 2 and 3 are then lost.
# Those two are initialized again, and start with node 4. `promote --force` must refuse, or keep order/2. CONTROL=1 starts them without `init`.
source "$(dirname "$0")/../lib/common.sh" || exit 2
run_step run_cli local up --shards 4 --memory 256MiB --primary-nodes 1 --standby-replicas 3 --witness
run_step run_cli put order/1 accepted
wait_until run_cli verify
run_step run_cli local kill 4
"$binary" --dir "$cluster" watch >"$directory/feed.jsonl" 2>/dev/null &
background_pid=$!
sleep 3
wait_until run_cli put order/2 accepted
wait_until grep order/2 "$directory/feed.jsonl"
run_step run_cli local kill east
run_step run_cli local wipe 2 3
is_control_run || for node in 2 3; do run_step run_cli init --node $node; done
run_cli local restart 2 3 4 >/dev/null 2>&1
poll_until 30 run_cli promote --force --site west || report_success "the promotion is refused: $(get_last_line)"
get_last_line
wait_until has_value order/1 accepted
has_value order/2 accepted || report_failure "a promotion without an override has lost order/2, which the standby had confirmed and a feed has delivered"
report_success "the promotion has kept order/2"
