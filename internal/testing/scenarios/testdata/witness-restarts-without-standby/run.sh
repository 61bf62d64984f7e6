#!/usr/bin/env bash
# The witness gets SIGTERM and starts again while the suspended standby is down. CONTROL=1 leaves the witness running.
source "$(dirname "$0")/../lib/common.sh" || exit 2
has_witness_exited() { ! kill -0 "$witness_pid" || grep -q '^State:.Z' "/proc/$witness_pid/status"; }

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1 --witness
run_step run_cli standby suspend
run_step run_cli local kill west
if ! is_control_run; then
	witness_pid=$(run_cli local list --output json | jq --exit-status .witness.pid) || report_setup_error "the witness has no pid"
	run_step kill -TERM "$witness_pid"
	wait_until has_witness_exited
	run_step run_cli local restart witness
fi
# The lease of the first process lasts 2.5 s.
sleep 3
check_step "the primary has stopped" run_cli put --timeout 10s order/1 accepted
report_success "the primary has enrolled the restarted witness"
