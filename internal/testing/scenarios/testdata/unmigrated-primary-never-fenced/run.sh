#!/usr/bin/env bash
# Both sites of cf0baf1d stop under a lifted lag limit. The standby is migrated, and promoted with a true override.
# The old primary then boots with its installed binary, and the link works. CONTROL=1 boots it with the new binary.
source "$(dirname "$0")/../lib/common.sh" || exit 2
release=cf0baf1d
source "$script_directory/../lib/upgrade.sh" || exit 2
cli_timeout_seconds=60

start_previous_cluster
promote_migrated_standby
if is_control_run; then run_cli local restart east; else run_previous_cli local restart east; fi >"$directory/step.log" 2>&1
poll_until 30 is_site_matching east '.role == "FENCED"' || record_failure "east is not fenced after 30 s with a working link"
record_east_answers
report_result "the former primary is fenced"
