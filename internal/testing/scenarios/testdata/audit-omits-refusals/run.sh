#!/usr/bin/env bash
# A token with a read prefix looks up another team's lost transaction, and calls ReleaseSnapshots with another deployment's ID. Both get PERMISSION_DENIED.
# With CONTROL=1, a token with the role monitor makes the lookup, and the second call has no deployment ID.
# expected-failure: the audit log has no record
source "$(dirname "$0")/../lib/common.sh"

run_step run_cli local up --shards 4 --primary-nodes 1 --standby-nodes 1 --tls --memory 400MiB
grant=(--role read --read-prefix customs/) header=(--header 'plimsoll-deployment-id: other')
! is_control_run || grant=(--role monitor) header=()
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token customs "${grant[@]}"
fail_over_and_rejoin 'put billing/invoice paid'
get_lost_transaction_id() {
	run_cli reconcile list --output json | jq --exit-status --raw-output 'first(.. | .transaction_id? // empty)' |
		python3 -c 'import base64; print(base64.b64encode(bytes.fromhex(input())).decode())'
}
run_step get_lost_transaction_id
transaction_id=$(get_last_line)

# is_call_denied METHOD CURL_ARGUMENT... calls Admin on the new primary, and succeeds if the status is 403.
is_call_denied() {
	curl --silent --show-error --noproxy '*' --max-time 10 --cacert "$cluster/tls/ca.crt" --output /dev/null --write-out '%{http_code}\n' \
		--header "Authorization: Bearer $(cat "$directory/customs.token")" "${@:2}" "https://$(get_address 2 http_address)/v1/Admin/$1" | grep 403
}
has_refusal_record() {
	run_cli audit --output json | jq --exit-status --arg method "$1" 'any(.records[]; .command == $method and (.result | test("^(refused|failed)")))'
}
run_step is_call_denied FindLostTransactions --data "{\"transaction_ids\":[\"$transaction_id\"]}"
run_step is_call_denied ReleaseSnapshots "${header[@]}" --data '{}'
for method in FindLostTransactions ReleaseSnapshots; do
	poll_until 3 has_refusal_record $method || record_failure "the audit log has no record of the refused $method"
done
report_result "the audit log has both refusals"
