#!/usr/bin/env bash
# All nodes of a deployment at version 1 run cf0baf1d. An import is interrupted, and the deployment is migrated.
# `import` must accept what `export` then writes. CONTROL=1 finalizes the upgrade before the import.
source "$(dirname "$0")/../lib/common.sh" || exit 2

first_binary=$directory/plimsoll-first
build_release 4d6bfe6 "$first_binary"
current_binary=$binary binary=$directory/plimsoll-previous
build_release cf0baf1d "$binary"
binary=$first_binary run_step run_cli local up --shards 4 --memory 400MiB --primary-nodes 1 --standby-nodes 1
for node_id in 1 2; do
	run_step run_cli local restart $node_id
	wait_until run_cli status --check
done
! is_control_run || run_step run_cli upgrade finalize
run_step mkfifo "$directory/pipe"
"$binary" --dir "$cluster" import - <"$directory/pipe" 2>/dev/null &
background_pid=$!
exec 3>"$directory/pipe"
generate_rows 60000 >&3
wait_until run_cli get row/0000001
kill -KILL "$background_pid"
wait "$background_pid"
background_pid=
run_step run_cli local kill east west
binary=$current_binary
run_step run_cli local up
run_step run_cli export "$directory/export.jsonl"
head -n 1 "$directory/export.jsonl"
check_step "import refuses the file that export wrote" run_cli import --dry-run "$directory/export.jsonl"
! grep -q u0000plimsoll "$directory/export.jsonl" || report_failure "the export contains the rows of a job"
report_success "the export has only application rows, and import accepts it"
