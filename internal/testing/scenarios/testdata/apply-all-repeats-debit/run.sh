#!/usr/bin/env bash
# A failover loses two guarded debits, and the client of one repeats it. `reconcile apply --all` must apply only the other.
# With CONTROL=1 nobody repeats a debit, and both are applied.
source "$(dirname "$0")/../lib/common.sh" || exit 2
debit_account() { run_cli txn "if-value account/$1 500" "add account/$1 -500" "add payee/$1 500"; }

run_step run_cli local up --shards 4 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
run_step run_cli txn 'put account/1 500' 'put account/2 500'
wait_until has_value account/2 500 --standby
run_step run_cli local link --cut
run_step debit_account 1
run_step debit_account 2
run_step run_cli local kill east
run_step run_cli promote --force --allow-fewer-replicas
is_control_run || run_step debit_account 1
run_step run_cli local link --heal
run_step run_cli local restart east
run_step run_cli rejoin --site east

apply_pending_entries --include-inserts --output json >"$directory/apply.json"
result="exit code $?, $(jq --raw-output '"\(.settled_count) applied, \(.failures | length) named"' "$directory/apply.json")"
expected="exit code 1, 1 applied, 1 named"
! is_control_run || expected="exit code 0, 2 applied, 0 named"
balances=$(for key in account/{1,2} payee/{1,2}; do run_cli get "$key"; done | xargs)
[ "$balances" = "0 0 500 500" ] || report_failure "the balances are $balances, expected 0 0 500 500"
[ "$result" = "$expected" ] || report_failure "$result, expected $expected"
report_success "each debit has taken effect once"
