#!/usr/bin/env bash
# A failover loses a debit of an existing row. Its client repeats it on another account, without a condition.
# `apply --all` must not debit a second time. With CONTROL=1, the repeat debits the same account.
source "$(dirname "$0")/../lib/common.sh" || exit 2
repeated_key=card/2
! is_control_run || repeated_key=card/1

run_step run_cli local up --shards 2 --memory 256MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli txn 'put card/1 1000' 'put card/2 1000'
fail_over_and_rejoin 'add card/1 -500'
run_step run_cli txn "add $repeated_key -500"
run_cli reconcile apply --all
run_step run_cli get card/1
total=$(get_last_line)
run_step run_cli get card/2
((total += $(get_last_line)))
((total == 1500)) || report_failure "apply --all has debited both accounts, whose total is $total"
report_success "one debit is live"
