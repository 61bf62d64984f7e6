#!/usr/bin/env bash
# One row of many is deleted, and another is overwritten. After `compact`, no table of either site may have their old values.
# With CONTROL=1, the rows keep their values, and so must the tables.
source "$(dirname "$0")/../lib/common.sh"
count_tables() { grep --recursive --files-with-matches --include='*.table' --fixed-strings "$1" "$cluster/data" | wc -l; }
generate_value() { head -c 30 /dev/urandom | base64 -w 0 | tr '+/' 'xy'; }

deleted_value=$(generate_value) overwritten_value=$(generate_value)
run_step run_cli local up --shards 4 --primary-nodes 3 --standby-nodes 1 --memory 1GiB
head -c 1500000 /dev/urandom | base64 -w 100 | awk '{ printf "{\"key\":\"row/%05d\",\"value\":\"%s\"}\n", NR, $0 }' >"$directory/rows.jsonl"
run_step run_cli import "$directory/rows.jsonl"
run_step run_cli put row/10000/deleted "$deleted_value"
run_step run_cli put row/10000/overwritten "$overwritten_value"
run_step run_cli compact --all
[ "$(count_tables "$deleted_value") $(count_tables "$overwritten_value")" = "4 4" ] || report_setup_error "the values are not in one table of each replica"
expected_counts="4 4"
if ! is_control_run; then
	run_step run_cli delete row/10000/deleted
	run_step run_cli put row/10000/overwritten new
	expected_counts="0 0"
fi
run_step run_cli compact --prefix row/10000/
summary=$(get_last_line) counts="$(count_tables "$deleted_value") $(count_tables "$overwritten_value")"
[ "$counts" = "$expected_counts" ] || report_failure "the two values are in $counts tables, expected $expected_counts"
run_step run_cli verify
run_step run_cli local kill 3
! run_cli compact --all >"$directory/step.log" 2>&1 || report_failure "compact has succeeded while a node was down"
grep -q 'node 3 may still have the values' "$directory/step.log" || report_failure "the error does not name the node: $(get_last_line)"
report_success "$summary"
