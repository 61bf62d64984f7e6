#!/usr/bin/env bash
# A failover loses a transaction of 3 MB. A token with the role read looks it up 300 times with FindLostTransactions, and does not read the responses.
# With CONTROL=1, it sends Gets of 3 MB of live rows, and does not read those either.
# expected-failure: peak resident memory
source "$(dirname "$0")/../lib/common.sh"

build_probe
run_step run_cli local up --shards 4 --primary-nodes 1 --standby-nodes 1 --tls --memory 512MiB
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token customs --role read --read-prefix customs/
value=$(head -c 75000 /dev/urandom | base64 -w 0)
# commit_rows PREFIX commits 30 rows of 100 KB in one transaction.
commit_rows() {
	local index
	for index in $(seq 30); do echo "put $1$index $value"; done | run_cli txn
}
run_step commit_rows customs/live/
wait_until has_value customs/live/1 "$value" --standby
run_step run_cli local link --cut
run_step commit_rows customs/lost/
run_step run_cli local kill east
run_step run_cli promote --force
run_step run_cli local link --heal
run_step run_cli local restart east
wait_until run_cli rejoin --site east
get_lost_transaction_id() { run_cli reconcile list --output json | jq --exit-status --raw-output 'first(.. | .transaction_id? // empty)'; }
run_step get_lost_transaction_id
transaction_id=$(get_last_line)

is_control=false
! is_control_run || is_control=true
start_probe -token-file "$directory/customs.token" -transaction-id "$transaction_id" -control=$is_control
wait_for_probe_exit
report_success "$(get_last_line)"
