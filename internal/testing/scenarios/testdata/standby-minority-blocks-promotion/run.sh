#!/usr/bin/env bash
# The primary is gone, and two of the three replicas in the standby lose their disks. The survivor cannot prove
# that it has the confirmed cut, so the promotion must name `site detach`, and work once the primary has checked it. CONTROL=1 loses only one.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=45

lost_nodes=(5 6)
! is_control_run || lost_nodes=(6)
run_step run_cli local up --memory 512MiB --shards 2 --standby-replicas 3
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
wait_until run_cli verify
run_step run_cli local kill east
run_step run_cli local wipe "${lost_nodes[@]}"
run_step run_cli local restart "${lost_nodes[@]}"

if ! is_control_run; then
	# The flag states that the replaced machines are stopped, so the site keeps its vote.
	cli_timeout_seconds=15 run_cli node recover --force --allow-unreported-loss
	! run_cli promote --force --site west --allow-unreported-loss >"$directory/step.log" 2>&1 || report_failure "the unchecked survivor was promoted"
	grep --quiet 'site detach' "$directory/step.log" || report_failure "the refusal names no way to the data: $(get_last_line)"
	run_step run_cli local restart east
	poll_until 60 run_cli status --check || report_failure "the primary does not repair the standby: $(get_last_line)"
	run_step run_cli local kill east
fi
poll_until 20 run_cli promote --force --site west --allow-unreported-loss || report_failure "the standby cannot be promoted: $(get_last_line)"
wait_until has_value order/1 accepted
report_success "the promoted site has the commit"
