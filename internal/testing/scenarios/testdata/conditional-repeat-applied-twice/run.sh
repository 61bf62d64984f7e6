#!/usr/bin/env bash
# A failover loses a debit of an existing row. Its client repeats it on another account, on the condition that the first is still undebited.
# `apply --all` must not debit a second time. With CONTROL=1, the repeat also writes the row of its condition.
source "$(dirname "$0")/../lib/common.sh" || exit 2
extra_statements=()
! is_control_run || extra_statements=('put card/1 1000')

run_step run_cli local up --shards 2 --memory 256MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli txn 'put card/1 1000' 'put card/2 1000' 'put marker value'
wait_until has_value marker value --standby
run_step run_cli local link --cut
run_step run_cli txn 'add card/1 -500'
run_step run_cli local kill east
run_step run_cli promote --force --allow-unreported-loss
run_step run_cli txn 'if-value card/1 1000' 'add card/2 -500' "${extra_statements[@]}"
run_step run_cli local link --heal
run_step run_cli local restart east
run_step run_cli rejoin --site east
apply_pending_entries
has_value card/1 1000 || report_failure "apply --all has debited card/1, although card/2 was debited on the condition that card/1 was not"
report_success "one card is debited"
