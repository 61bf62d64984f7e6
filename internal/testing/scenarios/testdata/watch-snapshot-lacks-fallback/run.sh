#!/usr/bin/env bash
# One node of a one-copy standby is dead, and `watch --standby --snapshot` starts. CONTROL=1 leaves the node running.
# expected-failure: watch has printed no row
source "$(dirname "$0")/../lib/common.sh" || exit 2
has_outage_logs() { run_cli status | grep 'without their rows'; }
has_row() { grep '"key":"order/1"' "$directory/watch.log"; }
has_row_or_exit() { has_row || ! kill -0 "$background_pid"; }

run_step run_cli local up --memory 256MiB --shards 6
run_step run_cli put order/1 accepted
wait_until run_cli verify
if ! is_control_run; then
	run_step run_cli local kill 6
	wait_until has_outage_logs
fi
# The primary can serve the same snapshot.
run_step run_cli export --prefix order/
"$binary" --dir "$cluster" watch --standby --snapshot --prefix order/ >"$directory/watch.log" 2>&1 &
background_pid=$!
poll_until 70 has_row_or_exit
has_row || report_failure "watch has printed no row after $SECONDS s: $(tail -n 1 "$directory/watch.log")"
report_success "watch has printed the snapshot"
