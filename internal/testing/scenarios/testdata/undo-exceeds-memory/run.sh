#!/usr/bin/env bash
# A mistaken import creates 750 rows of 1 MiB. `undo --memory 32MiB` must revert it with at most 768 MiB of resident memory.
# CONTROL=1 deletes the rows again within the window, so that the command reads the same log and no current value.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=100
row_count=750 memory_limit_kib=$((768 * 1024))
commit_marker() { run_cli delete marker --output json | jq --raw-output .commit_timestamp; }
# The delay keeps the log's segments small, so that they take little memory.
import_documents() {
	python3 -c 'import sys, time
for index in range(int(sys.argv[1])):
    print("{\"key\":\"document/%04d\",\"value\":\"%s\"}" % (index, "x" * 2**20))
    time.sleep(0.02)' "$row_count" | run_cli import -
}
# measure_peak_memory COMMAND... prints the command's peak resident memory in KiB. Under a ulimit, the Go runtime can crash without naming the cause.
measure_peak_memory() {
	python3 -c 'import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=sys.stderr, timeout=100)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)' "$@"
}

run_step run_cli local up --memory 1GiB --shards 4 --no-standby --primary-nodes 1
"$binary" --dir "$cluster" backup --continuous "$directory/backup" --standby=false --segment-interval 100ms >"$directory/backup.log" 2>&1 &
background_pid=$!
wait_until run_cli restore "$directory/backup" --list
first_timestamp=$(commit_marker)
run_step import_documents
! is_control_run || run_step run_cli delete --prefix document/
last_timestamp=$(commit_marker)

wait_until run_cli restore "$directory/backup" --dry-run --to "$(date --utc +%FT%T.%NZ)"
run_step measure_peak_memory "$binary" --dir "$cluster" undo "$directory/backup" --prefix document/ --from "$(date_timestamp "$directory/backup" "$first_timestamp")" --to "$(date_timestamp "$directory/backup" "$last_timestamp")" --memory 32MiB
peak_kib=$(get_last_line)
((peak_kib <= memory_limit_kib)) || report_failure "undo --memory 32MiB needs $((peak_kib / 1024)) MiB for $row_count rows of 1 MiB"
row_count_after=$(run_cli export --prefix document/ 2>/dev/null | wc -l)
[ "$row_count_after" = 0 ] || report_failure "undo has left $row_count_after rows"
report_success "undo needs $((peak_kib / 1024)) MiB"
