#!/usr/bin/env bash
# Both sites of cf0baf1d stop under a lifted lag limit. The standby is migrated, and promoted with a true override.
# The old primary then boots with the new binary, before its link does. CONTROL=1 leaves the link working.
source "$(dirname "$0")/../lib/common.sh" || exit 2
release=cf0baf1d
source "$script_directory/../lib/upgrade.sh" || exit 2
cli_timeout_seconds=60

start_previous_cluster
promote_migrated_standby
is_control_run || run_step run_cli local link --cut
run_cli local restart east >"$directory/step.log" 2>&1
# This exceeds the lag limit, and so every lease.
sleep 15
record_east_answers
[ -z "$failures" ] || report_failure "$failures"
run_step run_cli local link --heal
check_step "the migrated site cannot rejoin" poll_until 30 run_cli rejoin --site east
check_step "the migrated site does not catch up" poll_until 30 has_value order/1 cancelled --standby
report_success "the former primary serves nothing beside the promoted site, and rejoins"
