#!/usr/bin/env bash
# "west" is promoted twice without a rejoin, and both of its timelines are abandoned. The entry of a commit on
# the first must name that timeline. CONTROL=1 leaves out the second promotion of "west".
source "$(dirname "$0")/../lib/common.sh" || exit 2
has_two_fenced_sites() { [ "$(run_cli status | grep -c 'both sites started a timeline')" = 2 ]; }

run_step run_cli local up --shards 2 --memory 512MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli put marker value
wait_until has_value marker value --standby
run_step run_cli promote --force --site west
wait_until has_status_text 'a later history'
run_step run_cli put invoice/7 due
expected_timeline=$(run_cli status --output json | jq --raw-output '.sites[] | select(.site == "west") | .timeline')
run_step run_cli local kill west
wait_until has_status_text 'has been silent'
run_step run_cli promote --force --site east --allow-unreported-loss
run_step run_cli local restart west
wait_until has_two_fenced_sites
if ! is_control_run; then
	run_step run_cli local kill east
	wait_until has_status_text 'has been silent'
	run_step run_cli promote --force --site west --allow-unreported-loss
	run_step run_cli local restart east
	wait_until has_status_text 'Site east: fenced'
fi
run_step run_cli rejoin --site west
actual_timeline=$(run_cli reconcile export 2>/dev/null | jq --raw-output .timeline)
[[ $expected_timeline =~ ^[0-9a-f]{16}$ ]] || expected_timeline=$(printf %016x "$expected_timeline")
[ "$actual_timeline" = "$expected_timeline" ] || report_failure "the entry names timeline $actual_timeline, but the commit was acknowledged on $expected_timeline"
report_success "the entry names the commit's timeline"
