#!/usr/bin/env bash
# `node remove` starts while a standby node restarts, which takes 2 s. No disk is lost. Then the primary fails.
# CONTROL=1 restarts the node before the removal.
source "$(dirname "$0")/../lib/common.sh" || exit 2

# The refill rate stands for a data set that takes long to copy between the sites.
run_step run_cli local up --shards 6 --memory 400MiB --standby-nodes 3 --refill-rate 256KiB
head -c $((1000 * 22500)) /dev/urandom | base64 -w 30000 | awk '{ printf "{\"key\":\"row/%07d\",\"value\":\"%s\"}\n", NR, $0 }' >"$directory/rows.jsonl"
cli_timeout_seconds=90 run_step run_cli import "$directory/rows.jsonl"
wait_until run_cli status --check
run_step run_cli local kill 6
if is_control_run; then
	run_step run_cli local restart 6
	wait_until run_cli status --check
fi
cli_timeout_seconds=120 run_cli node remove 6 >"$directory/remove.log" 2>&1 &
background_pid=$!
if ! is_control_run; then
	sleep 2
	run_step run_cli local restart 6
fi
wait "$background_pid" || report_setup_error "the removal failed: $(tail -n 1 "$directory/remove.log")"
background_pid=
! grep -q 're-forming a shard' "$cluster"/logs/* || report_failure "a shard was re-formed without its intact replica"
run_step run_cli local kill east
poll_until 20 run_cli promote --force --allow-fewer-replicas || report_failure "the standby cannot be promoted: $(get_last_line)"
wait_until run_cli get row/0000001
[ "$(run_cli export --prefix row/ 2>/dev/null | wc -l)" = 1000 ] || report_failure "the promoted site lacks rows"
report_success "the standby kept its cut, and has all 1000 rows"
