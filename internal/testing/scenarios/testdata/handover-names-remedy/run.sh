#!/usr/bin/env bash
# The link fails right after a switchover's handover offer. The operator runs the commands that `switchover` and `status` name.
# CONTROL=1 leaves out the link failure.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/handover.sh" || exit 2

remedy='`plimsoll promote --force --site west` and `plimsoll standby suspend --site west`'

interrupt_handover
if ! is_control_run; then
	check_step "switchover names no remedy" poll_until 10 grep -qF "$remedy" "$directory/switchover.log"
	check_step "status names no remedy" is_in_status "$remedy"
	check_step "the promotion fails" run_cli promote --force --site west
	check_step "the suspension fails" run_cli standby suspend --site west
fi
check_step "no site accepts writes" poll_until 20 run_cli put --timeout 2s order/2 accepted
check_step "the commit from before the switchover is lost" has_value order/1 accepted
run_step run_cli local link --reset
is_control_run || run_step run_cli rejoin --site east
check_step "the sites differ" poll_until 20 run_cli verify
report_success "west accepts writes, and has every commit"
