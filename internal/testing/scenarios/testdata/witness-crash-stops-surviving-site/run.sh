#!/usr/bin/env bash
# While the suspended standby is down, the witness is killed and started again on its disk. With CONTROL=1, it stops with SIGTERM.
# expected-failure: the primary serves no read
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 4 --witness
wait_until run_cli status --check
run_step run_cli local kill west
run_step run_cli standby suspend
run_step run_cli put order/1 accepted
is_control_run || run_step run_cli local kill witness
run_step run_cli local restart witness
# The lease of the first process lasts 2.5 s.
sleep 4
poll_until 20 run_cli get --timeout 2s order/1 || {
	refusal=$(get_last_line)
	run_cli standby suspend
	report_failure "the primary serves no read, although it and the witness run: $refusal"
}
report_success "the primary serves with the restarted witness"
