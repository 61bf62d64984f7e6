#!/usr/bin/env bash
# A standby node dies, and the primary's nodes restart before the outage logs have begun. With CONTROL=1, they restart after that.
# expected-failure: writes are refused
source "$(dirname "$0")/../lib/common.sh" || exit 2

has_outage_logs() { run_cli status | grep 'logs [0-9]* shards without their rows'; }

run_step run_cli local up --memory 256MiB --shards 18
run_step run_cli put order/1 accepted
wait_until run_cli status --check
wait_until has_value order/1 accepted --standby
run_step run_cli local kill 5
if is_control_run; then
	wait_until has_outage_logs
	sleep 2
fi
run_step run_cli local restart east
# Writes are refused from 80% of the lag limit of 10 s.
sleep 12
poll_until 30 run_cli put --timeout 2s order/1 shipped || {
	refusal=$(get_last_line)
	run_cli status
	report_failure "writes are refused over 40 s after the loss of one standby node: $refusal"
}
report_success "writes continue with the outage logs"
