#!/usr/bin/env bash
# With the lag limit lifted and the link cut, the operator dismisses an entry, and a failover follows. The dismissal must either be refused and
# change nothing, or hold against an apply by ID with --overwrite. CONTROL=1 dismisses before the cut.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 2 --memory 512MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli put account/1 1000
fail_over_and_rejoin 'add account/1 -500'
entry_id=$(run_cli reconcile export | jq --raw-output --exit-status .id) || report_setup_error "the entry has no ID"
run_step run_cli put merge-marker value
wait_until has_value merge-marker value --standby
! is_control_run || run_step run_cli reconcile dismiss "$entry_id"
run_step run_cli standby suspend
run_step run_cli local link --cut
if ! is_control_run && ! cli_timeout_seconds=60 run_cli reconcile dismiss "$entry_id" 2>"$directory/dismiss.log"; then
	grep -q 'has changed nothing' "$directory/dismiss.log" || report_setup_error "dismiss has failed for another reason: $(cat "$directory/dismiss.log")"
	[ "$(get_pending_count)" = 1 ] || report_failure "the refused dismissal has changed the entry"
	report_success "dismiss was refused without the standby"
fi
run_step run_cli local kill west
run_step run_cli promote --force --allow-unreported-loss
run_cli reconcile apply --allow-affected --overwrite "$entry_id"
run_step run_cli get account/1
[ "$(get_last_line)" = 1000 ] || report_failure "the dismissed entry was applied: account/1 is $(get_last_line), expected 1000"
report_success "the dismissed entry was not applied"
