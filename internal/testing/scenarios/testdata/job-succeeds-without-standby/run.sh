#!/usr/bin/env bash
# An import runs while the lag limit is lifted and the link is cut. The standby is then promoted. CONTROL=1 does not cut the link or lift the limit.
source "$(dirname "$0")/../lib/common.sh" || exit 2

generate_rows 100 >"$directory/rows.jsonl"
run_step run_cli local up --memory 512MiB --shards 2
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
if ! is_control_run; then
	run_step run_cli standby suspend
	run_step run_cli local link --cut
fi
if ! run_cli import "$directory/rows.jsonl" >"$directory/step.log" 2>&1; then
	! is_control_run || report_setup_error "import failed"
	grep -q -- --without-standby "$directory/step.log" || report_failure "the error names no next step: $(get_last_line)"
	check_step "import --without-standby fails" run_cli import --without-standby "$directory/rows.jsonl"
	run_step run_cli get row/0000100
	report_success "import wrote its rows, and did not succeed without the standby"
fi

run_step run_cli local kill east
run_step run_cli promote --force
wait_until run_cli scan row/
row_count=$(grep --count ^row/ "$directory/step.log")
[ "$row_count" = 100 ] || report_failure "import succeeded, and the promoted standby has $row_count of its 100 rows"
report_success "the promoted standby has every row"
