#!/usr/bin/env bash
# One caller floods a node with each gRPC method and HTTP route in turn, with the largest fan-out, incomplete requests and unread responses.
# The node must stay within its memory budget, and serve a second caller during each flood. With CONTROL=1, each flood has one call.
# FLOOD=REGEXP selects floods by name, and BUDGET_MIB sets the budget.
source "$(dirname "$0")/../lib/common.sh"

budget_mib=${BUDGET_MIB:-768}
build_probe
run_step run_cli local up --shards 64 --primary-nodes 1 --no-standby --tls --memory "${budget_mib}MiB"
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token customs --role write --write-prefix customs/
run_step create_token billing --role write --write-prefix billing/
wait_until run_cli --token-file "$directory/billing.token" put billing/ready value
is_control=false
! is_control_run || is_control=true
start_probe -token-file "$directory/customs.token" -second-token-file "$directory/billing.token" -control=$is_control -budget-mib "$budget_mib" -flood "${FLOOD:-}"
wait "$background_pid"
exit_code=$? background_pid=
tee "$directory/step.log" <"$directory/probe.log"
[ "$exit_code" -ne 1 ] || report_failure "$(get_last_line)"
[ "$exit_code" -eq 0 ] || report_setup_error "the probe exited with code $exit_code"
report_success "$(get_last_line)"
