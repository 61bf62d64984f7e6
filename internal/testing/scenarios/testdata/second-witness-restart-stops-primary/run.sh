#!/usr/bin/env bash
# While the suspended standby is down, the witness is restarted with SIGTERM, and again before it has learned of its enrollment.
# CONTROL=1 waits 3 s between the restarts.
# expected-failure: the primary has stopped
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1 --witness
# The delay widens the interval, which is one round trip.
run_step run_cli local link --delay 200ms --between east,witness
wait_until run_cli standby suspend
run_step run_cli local kill west
for delay_seconds in 0.3 0.5 0.7 0.9 1.1 1.3; do
	run_step run_cli local restart witness
	if is_control_run; then sleep 3; else sleep "$delay_seconds"; fi
	run_step run_cli local restart witness
	# The lease of the first process lasts 2.5 s.
	sleep 3
	poll_until 20 run_cli put --timeout 3s order/1 accepted || {
		run_cli standby suspend
		report_failure "the primary has stopped after two clean restarts of the witness, $delay_seconds s apart: $(get_last_line)"
	}
done
report_success "the primary has enrolled each restarted witness"
