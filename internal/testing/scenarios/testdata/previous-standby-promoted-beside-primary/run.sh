#!/usr/bin/env bash
# The primary has the new binary, and the standby still has the previous release. While the link is down, the operator runs `standby suspend`
# and `upgrade finalize --force`. The link returns, and the operator runs `promote --force`. No command has --allow-unreported-loss.
# CONTROL=1 leaves out the finalization.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/upgrade.sh" || exit 2
cli_timeout_seconds=60

start_previous_cluster
upgrade_nodes 1 2 3
run_step run_cli local link --cut
run_step run_cli standby suspend
is_control_run || run_step run_cli upgrade finalize --force
run_step run_cli local link --heal
check_step "the sites do not decide the promotion although the link works" poll_until 30 run_cli promote --force --site west
wait_until send_http_request 4 /v1/keys/order/1 --fail --request PUT --data cancelled
record_east_answers
poll_until 30 is_site_matching east '.role == "FENCED"' || record_failure "east is not fenced after 30 s with a working link"
report_result "the former primary serves nothing beside the promoted site"
