#!/usr/bin/env bash
# A failover loses a debit. Its client repeats it on another account, on the condition that the first is undebited. A second failover loses that repeat,
# which the operator applies by its ID. `apply --all` must then skip the original. With CONTROL=1, the repeat reaches the standby before the second failover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
repeat_debit() { run_cli txn 'if-value card/1 1000' 'add card/2 -500'; }

run_step run_cli local up --shards 2 --memory 256MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli txn 'put card/1 1000' 'put card/2 1000'
fail_over_and_rejoin 'add card/1 -500'
! is_control_run || run_step repeat_debit
run_step run_cli put second-marker value
wait_until has_value second-marker value --standby
sleep 3
run_step run_cli local link --cut
is_control_run || run_step repeat_debit
run_step run_cli local kill west
run_step run_cli promote --force --site east
run_step run_cli local link --heal
run_step run_cli local restart west
run_step run_cli rejoin --site west
is_control_run || run_step run_cli reconcile apply --allow-affected "$(run_cli reconcile export | jq --raw-output 'select(.mutations[0].key == "card/2").id')"
run_step has_value card/2 500
apply_pending_entries
has_value card/1 1000 || report_failure "apply --all has debited card/1, although the applied entry has debited card/2 on the condition that card/1 was not"
report_success "one card is debited"
