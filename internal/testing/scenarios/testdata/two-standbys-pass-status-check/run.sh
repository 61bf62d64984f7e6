#!/usr/bin/env bash
# Node 4 is down during a switchover to its site. The other two nodes lose their disks, and `node recover` continues from it.
# CONTROL=1 keeps node 4 up during the switchover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

has_two_standbys() { run_cli status | grep 'are both standbys'; }

run_step run_cli local up --memory 512MiB --shards 3 --standby-replicas 3
run_step run_cli put order/1 accepted
wait_until run_cli verify
is_control_run || run_step run_cli local kill 4
run_step run_switchover
wait_until run_cli put order/2 accepted
wait_until has_value order/2 accepted --standby
! is_control_run || wait_until run_cli verify
run_step run_cli local wipe 5 6
is_control_run || run_step run_cli local restart 4
sleep 3
if ! is_control_run; then
	! run_cli node recover --lost 5,6 --force >"$directory/step.log" 2>&1 || report_failure "node recover has made a second standby: $(get_last_line)"
	grep --quiet -e 'promote --force --site east' "$directory/step.log" || report_failure "the refusal names no alternative: $(get_last_line)"
	poll_until 20 has_two_standbys || report_failure "status does not report the two standbys"
	check_step "the named alternative fails" run_cli promote --force --site east --allow-fewer-replicas
	! run_cli node recover --lost 5,6 --force >"$directory/step.log" 2>&1 || report_failure "node recover gave up a silent majority without the override"
	grep --quiet -e '--allow-unreported-loss' "$directory/step.log" || report_failure "the refusal does not name the override: $(get_last_line)"
	check_step "node recover failed" run_cli node recover --lost 5,6 --force --allow-unreported-loss
else
	check_step "node recover failed" run_cli node recover --lost 5,6 --force
fi
run_step run_cli local restart 5 6
poll_until 60 run_cli put order/3 accepted --timeout 10s || report_failure "no site accepts writes: $(get_last_line)"
poll_until 20 has_value order/2 accepted || report_failure "the commit after the switchover is missing"
poll_until 60 run_cli verify || report_failure "verify fails: $(get_last_line)"
report_success "the deployment has a primary with every commit"
