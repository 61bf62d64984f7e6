#!/usr/bin/env bash
# watch --snapshot gets an --until in the past. With CONTROL=1, watch starts with --since instead.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 1 --primary-nodes 1 --no-standby --memory 512MiB
run_step run_cli put invoice before-end
sleep 1
end_time=$(date --utc +%FT%T.%NZ)
sleep 3
run_step run_cli put invoice after-end
start_flag=--snapshot
! is_control_run || start_flag=--since=1h
if ! run_cli watch "$start_flag" --until "$end_time" >"$directory/step.log" 2>&1; then
	grep --quiet 'snapshot prints the current rows' "$directory/step.log" || report_setup_error "watch failed"
	report_success "watch refused: $(get_last_line)"
fi
! grep --quiet after-end "$directory/step.log" || report_failure "watch succeeded, and printed a value that was committed 3 s after --until"
grep --quiet before-end "$directory/step.log" || report_setup_error "watch printed neither value"
report_success "watch printed only the value from before --until"
