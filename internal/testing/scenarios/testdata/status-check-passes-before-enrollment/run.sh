#!/usr/bin/env bash
# The witness restarts after a crash, and the standby is stopped as soon as `status --check` succeeds. With CONTROL=1, the check starts 3 s later.
# expected-failure: status --check has passed
# intermittent: the check must run before the enrollment
source "$(dirname "$0")/../lib/common.sh" || exit 2

count_enrollments() { grep -c 'is_enrolled=true' "$cluster/logs/witness.log"; }

run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --standby-nodes 1 --witness
run_step run_cli put order/1 accepted
wait_until run_cli status --check
for attempt in 1 2 3; do
	run_step run_cli local kill witness
	enrollment_count=$(count_enrollments)
	run_step run_cli local restart witness
	! is_control_run || sleep 3
	wait_until run_cli status --check
	[ "$(count_enrollments)" != "$enrollment_count" ] || grep 'Witness' "$directory/step.log"
	run_step run_cli local kill west
	# The lease lasts 2.5 s.
	sleep 4
	poll_until 15 run_cli get --timeout 2s order/1 || {
		run_cli status
		report_failure "status --check has passed before the witness was enrolled, and the primary serves no read without the standby (attempt $attempt)"
	}
	run_step run_cli local restart west
	wait_until run_cli status --check
done
report_success "the witness has voted after each successful status --check"
