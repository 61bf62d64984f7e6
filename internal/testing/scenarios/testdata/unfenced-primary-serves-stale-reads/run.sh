#!/usr/bin/env bash
# The standby is promoted while the link is cut, and overwrites a key. A client that reaches only the old primary reads it.
# CONTROL=1 heals the link before the read.
source "$(dirname "$0")/../lib/common.sh" || exit 2

is_east_fenced() { send_http_request 1 /v1/KeyValue/GetTopology --fail --data '{}' | jq --exit-status '.role == "FENCED"'; }
is_read_stale() { [ "$(send_http_request 1 /v1/keys/order/1 --fail)" = accepted ]; }

run_step run_cli local up --memory 512MiB --shards 4
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli local link --cut
run_step run_cli promote --force
wait_until send_http_request 4 /v1/keys/order/1 --fail --request PUT --data-binary cancelled
if is_control_run; then
	run_step run_cli local link --heal
	wait_until is_east_fenced
fi
# A refusal is correct.
! poll_until 10 is_read_stale || report_failure "the old primary returned a value that the new primary had overwritten"
report_success "no read was stale"
