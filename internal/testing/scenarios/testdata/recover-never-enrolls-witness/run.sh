#!/usr/bin/env bash
# Two of east's three disks are replaced, and the witness crashes and starts again. Every node and the witness then answer.
# `node recover` must work, or `status` must name the command that does. CONTROL=1 leaves the witness running.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=45
run_step run_cli local up --memory 256MiB --shards 3 --witness
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
wait_until run_cli verify
run_step run_cli local wipe 1 2
run_step run_cli local restart 1 2
if ! is_control_run; then
	run_step run_cli local kill witness
	run_step run_cli local restart witness
fi
if ! poll_until 25 run_cli node recover --force; then
	run_cli status >"$directory/status.log" 2>&1
	! grep --quiet 'they do so by themselves' "$directory/status.log" ||
		report_failure "east stays fenced, and status waits for an enrollment that never happens: $(get_last_line)"
	check_step "status does not name the override" grep --fixed-strings 'node recover --force --allow-unreported-loss' "$directory/status.log"
	check_step "the advised command fails" run_cli node recover --force --allow-unreported-loss
fi
wait_until has_value order/1 accepted
report_success "east has recovered"
