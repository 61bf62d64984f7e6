#!/usr/bin/env bash
# A txn script writes a key, and then checks its version. With CONTROL=1, the check precedes the write.
source "$(dirname "$0")/../lib/common.sh" || exit 2

# run_guarded_write WRITE CONDITION
run_guarded_write() {
	if is_control_run; then run_cli txn "$2" "$1"; else run_cli txn "$1" "$2"; fi >"$directory/step.log" 2>&1 && return
	grep --quiet --extended-regexp 'has no version|condition' "$directory/step.log" || report_setup_error "txn failed for another reason"
	return 1
}

run_step run_cli local up --shards 1 --primary-nodes 1 --no-standby --memory 512MiB
run_step run_cli txn 'put invoice paid' 'add account 100'
! run_guarded_write 'put invoice open' 'if-version invoice 0' ||
	record_failure "if-version 0 held for an existing key, whose value paid became $(run_cli get invoice)"
! run_guarded_write 'add account 100' 'if-version account 0' ||
	record_failure "if-version 0 held after an add, and the value 100 became $(run_cli get account)"
report_result "neither script committed"
