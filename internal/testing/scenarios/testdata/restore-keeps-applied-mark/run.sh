#!/usr/bin/env bash
# A backup has a pending reconciliation entry, which the operator then applies. Later all rows are deleted by mistake,
# and the backup is restored into the same deployment. The entry must be pending again, or the restore refused.
# With CONTROL=1, the backup is restored into a new deployment.
source "$(dirname "$0")/../lib/common.sh" || exit 2
location=$directory/backup target=$directory/target cli_timeout_seconds=60
clean_up_extra() { cluster=$target delete_cluster; cluster=$directory/cluster delete_cluster; }

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 400MiB
run_step run_cli put account/1 100
fail_over_and_rejoin 'add account/1 50'
run_step run_cli backup "$location"
run_step apply_pending_entries
run_step has_value account/1 150
run_step run_cli delete --start a --end z
if is_control_run; then
	cluster=$target
	run_step run_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 400MiB
fi
if ! run_cli restore "$location" >"$directory/step.log" 2>&1; then
	! is_control_run || report_setup_error "the restore into a new deployment has failed"
	grep --quiet 'applied entry' "$directory/step.log" || report_setup_error "the restore fails for another reason: $(get_last_line)"
	report_success "the restore is refused: $(get_last_line)"
fi
entry=$(run_cli reconcile export) balance=$(run_cli get account/1)
state=$(jq --raw-output .state <<<"$entry")
[ "$state" != pending ] || report_success "the entry is pending, and the balance is $balance"
report_failure "the restored balance is $balance, without the deposit of 50, but its entry is $state: $(run_cli reconcile apply --allow-affected --overwrite "$(jq --raw-output .id <<<"$entry")" 2>&1 | tr '\n' ' ')"
