#!/usr/bin/env bash
# The standby has been upgraded under a suspension, and the primary, still on the previous release, loses power. The standby is promoted with
# a true override, and then finalized. The old primary boots with its installed binary, and the link works. CONTROL=1 boots it with the new binary.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/upgrade.sh" || exit 2
cli_timeout_seconds=60

start_previous_cluster
run_step run_previous_cli standby suspend
upgrade_nodes 4 5 6
run_step run_cli local kill east
check_step "the promotion before the finalization fails" poll_until 20 run_cli promote --force --allow-unreported-loss
run_step run_cli upgrade finalize --force
wait_until run_cli put order/1 cancelled

if is_control_run; then run_cli local restart east; else run_previous_cli local restart east; fi >"$directory/step.log" 2>&1
record_east_answers
poll_until 30 is_site_matching east '.role == "FENCED"' || record_failure "east is not fenced after 30 s with a working link"
! run_previous_cli standby suspend --site east --allow-unreported-loss >"$directory/step.log" 2>&1 || record_failure "east may continue alone"
record_east_answers
[ -z "$failures" ] || report_failure "$failures"

run_step run_cli local restart east
check_step "the upgraded site cannot rejoin" poll_until 30 run_cli rejoin --site east
check_step "the upgraded site does not catch up" poll_until 30 has_value order/1 cancelled --standby
report_success "the former primary is fenced, and rejoins with the new binary"
