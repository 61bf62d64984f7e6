#!/usr/bin/env bash
# The standby loses the witness as its promotion starts, and the promotion fails. Its claim reaches the witness
# when that link returns. CONTROL=1 leaves out the promotion.
source "$(dirname "$0")/../lib/common.sh" || exit 2
is_east_fenced() { run_cli status | grep -q 'Site east: fenced'; }

run_step run_cli local up --memory 256MiB --shards 4 --witness --standby-replicas 3
wait_until run_cli status --check
wait_until is_witness_voting east
wait_until is_witness_voting west
run_step run_cli standby suspend
run_step run_cli local link --cut
sleep 1
run_step run_cli local link --cut --between west,witness
if ! is_control_run; then
	! cli_timeout_seconds=60 run_cli promote --force --site west >"$directory/step.log" 2>&1 || report_failure "the promotion succeeded without a vote"
fi
sleep 2
run_step run_cli local link --heal --between west,witness
! poll_until 8 is_east_fenced || report_failure "a failed promotion has fenced the primary"
check_step "the primary accepts no write" run_cli put order/1 accepted
report_success "the primary keeps serving"
