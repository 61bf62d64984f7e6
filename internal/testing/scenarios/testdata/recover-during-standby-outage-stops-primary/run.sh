#!/usr/bin/env bash
# One standby node is dead, and outage logs keep writes going. The primary loses two disks, and `node recover` reports that it is
# available. It must then keep serving. CONTROL=1 starts the standby node before the recovery.
source "$(dirname "$0")/../lib/common.sh"
cli_timeout_seconds=60
has_outage_logs() { run_cli status | grep 'logs . shards without their rows'; }

run_step run_cli local up --shards 6 --memory 256MiB
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli local kill 6
wait_until has_outage_logs
sleep 11
run_step run_cli put order/2 accepted
if is_control_run; then
	run_step run_cli local restart 6
	wait_until run_cli status --check
fi
sleep 1
run_step run_cli local wipe 1 2
run_cli node recover --lost 1,2 --force >"$directory/step.log" 2>&1 || report_success "node recover refuses: $(get_last_line)"
recovery_output=$(get_last_line | cut -d . -f 1)
sleep 20
run_cli put --timeout 5s order/3 accepted >"$directory/step.log" 2>&1 || record_failure "20 s after \"$recovery_output\", a write fails: $(get_last_line)"
has_value order/1 accepted 2>/dev/null || record_failure "a read fails too"
report_result "the recovered primary serves"
