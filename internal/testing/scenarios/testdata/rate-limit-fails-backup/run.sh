#!/usr/bin/env bash
# A token with --max-bytes-per-second 2MiB backs up 150 MB in 24 shards, which takes 72 s at that rate.
# With CONTROL=1, the limit is 32MiB. The command copies all 24 shards at once only on a machine with 12 GiB of memory.
# expected-failure: backup ends after
source "$(dirname "$0")/../lib/common.sh"

byte_rate=2MiB row_count=18750
! is_control_run || byte_rate=32MiB

run_step run_cli local up --shards 24 --primary-nodes 1 --no-standby --tls --memory 1GiB
awk -v count="$row_count" 'BEGIN { value = sprintf("%8000s", ""); for (i = 1; i <= count; i++) printf "{\"key\":\"row/%05d\",\"value\":\"%s\"}\n", i, value }' >"$directory/rows.jsonl"
run_step run_cli import "$directory/rows.jsonl"
run_cli token create backup --role read --max-bytes-per-second "$byte_rate" >"$directory/backup.token" 2>"$directory/step.log" ||
	report_setup_error "token create failed"
wait_until run_cli --token-file "$directory/backup.token" get row/00001

start_seconds=$SECONDS
cli_timeout_seconds=100 run_cli --token-file "$directory/backup.token" backup "$directory/backup" >"$directory/step.log" 2>&1 ||
	report_failure "backup ends after $((SECONDS - start_seconds)) s: $(tail -n 2 "$directory/step.log" | paste -s -d ' ')"
grep -q "backed up $row_count rows" "$directory/step.log" || report_failure "backup exits with 0, but not with $row_count rows: $(get_last_line)"
report_success "backup copies all $row_count rows in $((SECONDS - start_seconds)) s at a limit of $byte_rate per second"
