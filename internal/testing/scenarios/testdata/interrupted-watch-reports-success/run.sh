#!/usr/bin/env bash
# `watch --until` is stopped an hour before its end, and must fail. CONTROL=1 has no --until, so that is its normal end.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 300MiB --shards 1 --primary-nodes 1 --no-standby
flags=(--until "$(date --utc --date '+1 hour' +%FT%TZ)") expected_code=1
! is_control_run || flags=() expected_code=0
"$binary" --dir "$cluster" watch --resolved 100ms "${flags[@]}" >"$directory/watch.log" 2>&1 &
background_pid=$!
wait_until grep resolved "$directory/watch.log"
kill "$background_pid"
wait "$background_pid"
exit_code=$? background_pid=
[ $((exit_code != 0)) = "$expected_code" ] || report_failure "watch exited with $exit_code"
report_success "watch exited with $exit_code"
