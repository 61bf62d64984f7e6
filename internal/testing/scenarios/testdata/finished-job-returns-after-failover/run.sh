#!/usr/bin/env bash
# An import succeeds, and the primary fails right afterwards. Later the rows are deleted, and the file is imported again.
# No command is interrupted. CONTROL=1 lets the primary fail 3 s later.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 4 --memory 400MiB --standby-nodes 1
generate_rows 1000 >"$directory/rows.jsonl"
count_rows() { run_cli export --prefix row/ 2>/dev/null | wc -l; }
# The delay stands for a standby lag of one second.
run_step run_cli local link --delay 500ms
run_step run_cli import "$directory/rows.jsonl"
! is_control_run || sleep 3
run_step run_cli local link --cut
run_step run_cli local kill east
run_step run_cli promote --force --allow-fewer-replicas
[ "$(count_rows)" = 1000 ] || report_failure "the failover lost rows of a successful import"
run_step run_cli job list --output json
[ "$(get_last_line)" = '[]' ] || report_failure "the failover revived the finished job: $(get_last_line)"
run_step run_cli delete --without-standby --prefix row/
run_cli import --without-standby "$directory/rows.jsonl" >"$directory/import.log" || report_failure "the second import failed"
actual_count=$(count_rows)
[ "$actual_count" = 1000 ] || report_failure "import exited with 0 and printed '$(cat "$directory/import.log")', but $actual_count of 1000 rows exist"
report_success "all 1000 rows exist"
