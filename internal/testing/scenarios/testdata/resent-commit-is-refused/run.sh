#!/usr/bin/env bash
# A commit with an ID succeeds, and is sent again without `repeatable` while the node refuses writes. CONTROL=1 sets `repeatable`.
source "$(dirname "$0")/../lib/common.sh" || exit 2

send_commit() { send_http_request 1 /v1/KeyValue/Commit --data "$request" "$@"; }
commit_new_transaction() {
	request=$(send_http_request 1 /v1/KeyValue/Begin --fail --data '{}' | jq --exit-status --argjson repeatable "$is_repeatable" \
		'{transaction_id: (.transaction_id // .transactionId), repeatable: $repeatable, mutations: [{kind: "ADD", key: ("balance" | @base64), amount: 5}]}') &&
		send_commit --fail-with-body
}
is_write_refused() { [ "$(send_http_request 1 /v1/keys/probe --request PUT --data-binary value --output /dev/null --write-out '%{http_code}')" = 429 ]; }

is_repeatable=false
! is_control_run || is_repeatable=true
run_step run_cli local up --memory 512MiB --shards 1 --primary-nodes 1 --no-standby --fault-controls
wait_until commit_new_transaction
run_step send_http_request 1 /debug/faults --fail --request PUT --data '{"low_disk_space": true}'
wait_until is_write_refused

run_step send_commit
code=$(jq --raw-output 'if .commit_timestamp // .commitTimestamp then "COMMITTED" else .details[0].code end' "$directory/step.log")
[[ $code == COMMITTED || $code == OUTCOME_UNKNOWN ]] || report_failure "a committed transaction got $code, which tells its caller to retry"
report_success "the answer is $code"
