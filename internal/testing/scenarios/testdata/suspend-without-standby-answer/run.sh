#!/usr/bin/env bash
# `standby suspend` runs while both nodes of the standby are down. They restart without the link, and are promoted.
# CONTROL=1 stops only one of them, so the other can record the suspension.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 512MiB --shards 4 --standby-nodes 2
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local link --cut
if is_control_run; then
	run_step run_cli local kill 4
	check_step "the suspension is refused although half of the standby answers" run_cli standby suspend
	run_step run_cli local restart 4
else
	run_step run_cli local kill west
	! run_cli standby suspend >"$directory/step.log" 2>&1 || report_failure "the suspension succeeded without the standby or the override"
	grep -q -- --allow-unreported-loss "$directory/step.log" || report_failure "the refusal does not name the override: $(get_last_line)"
	check_step "the override is refused" run_cli standby suspend --allow-unreported-loss
	grep -q 'must not be promoted' "$directory/step.log" || report_failure "the override does not say what it gives up: $(get_last_line)"
	run_step run_cli local restart west
fi
run_step run_cli put order/1 accepted
run_step run_cli local kill east
! run_cli promote --force --allow-fewer-replicas >"$directory/step.log" 2>&1 || report_failure "the promotion succeeded without the override"
run_step run_cli promote --force --allow-unreported-loss --allow-fewer-replicas --output json
bound=$(grep '^{' "$directory/step.log" | jq --raw-output .loss_window.bound)
[ "$bound" = OPEN_ENDED ] || report_failure "the window has the bound $bound"
report_success "the window is open-ended"
