#!/usr/bin/env bash
# One of three replicas is down while its site abandons a sibling timeline. `site detach` must use the two current ones.
# CONTROL=1 starts that node before the detachment.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2
run_step run_cli local up --shards 4 --memory 384MiB --standby-replicas 3
run_step run_cli put order/1 accepted
run_step run_cli promote --force
wait_until has_status_text 'a later history'
run_step run_cli put order/west west
run_step run_cli local kill west
wait_until has_status_text 'has been silent'
run_step run_cli promote --force --site east --allow-unreported-loss
run_step run_cli put order/east east
run_step run_cli local restart west
wait_until has_status_text 'both sites started a timeline'
site=east kept=west node=1
sleep 2
run_step run_cli local kill $node
run_step run_cli rejoin --site $site
wait_until run_cli put order/2 confirmed
wait_until has_value order/2 confirmed --standby
if is_control_run; then
	run_step run_cli local restart $node
	wait_until run_cli verify
fi
sleep 1
run_step run_cli local kill east west
run_cli site detach $site "$detached" --allow-unreported-loss
detach_site $site --allow-unreported-loss
poll_until 60 count_detached_rows order/ || report_setup_error "no export"
cat "$directory/rows"
grep -q order/2 "$directory/rows" || record_failure "the confirmed order/2 is missing"
grep -q order/$kept "$directory/rows" || record_failure "the confirmed order/$kept is missing"
! grep -q order/$site "$directory/rows" || record_failure "the rolled-back order/$site is live"
report_result "the detached site has the kept timeline"
