#!/usr/bin/env bash
# With the lag limit lifted, a failover loses a successful dismissal, and `apply --all` before the rejoin applies the entry.
# CONTROL=1 rejoins before the apply.
source "$(dirname "$0")/../lib/common.sh" || exit 2
rejoin_west() {
	run_step run_cli local link --heal
	run_step run_cli local restart west
	wait_until run_cli rejoin --site west
}

run_step run_cli local up --shards 2 --memory 512MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli put account/1 1000
fail_over_and_rejoin 'add account/1 -500'
run_step run_cli put merge-marker value
wait_until has_value merge-marker value --standby
run_step run_cli local link --cut
run_step run_cli standby suspend
run_cli reconcile dismiss --all || report_success "dismiss did not succeed without the standby"
run_step run_cli local kill west
wait_until run_cli promote --force --allow-unreported-loss
! is_control_run || rejoin_west
run_cli reconcile apply --all --include-inserts
is_control_run || rejoin_west
run_cli reconcile list
run_step run_cli get account/1
[ "$(get_last_line)" = 1000 ] || report_failure "the dismissed entry was applied: account/1 is $(get_last_line), expected 1000"
report_success "the dismissed entry was not applied"
