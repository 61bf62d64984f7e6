#!/usr/bin/env bash
# A failover loses `put order/1 first`. Its entry is dismissed and purged in both sites. The primary is then restored from a copy of the time
# before the failover, and the operator tries to keep its history. The purged value must stay deleted. CONTROL=1 takes the copy after the purge.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_history.sh" || exit 2
copy_west() {
	run_step run_cli local pause 2
	run_step cp -a "$cluster/data/node-2" "$directory/copy"
	run_step run_cli local resume 2
}
has_entry() { run_cli reconcile export 2>/dev/null | jq --exit-status --slurp --arg value "$1" 'any(.mutations[0].value == $value)'; }

run_step run_cli local up --shards 2 --memory 512MiB --primary-nodes 1 --standby-nodes 1
run_step run_switchover
wait_until run_cli put marker value
wait_until has_value marker value --standby
is_control_run || copy_west
run_step run_switchover
wait_until run_cli put second-marker value
wait_until has_value second-marker value --standby
run_step run_cli local link --cut
run_step run_cli put order/1 first
run_step run_cli local kill east
run_step run_cli promote --force --site west
run_step run_cli local link --heal
run_step run_cli local restart east
run_step run_cli rejoin --site east
wait_until has_entry first
wait_until run_cli status --check
run_step run_cli reconcile dismiss --all
run_step run_cli reconcile purge
! has_entry first >/dev/null || report_setup_error "the entry was not purged"
! is_control_run || copy_west
wait_until run_cli put order/2 second
wait_until has_value order/2 second --standby
# The rejoined shards discard their lost batches once both sites have the entry.
sleep 3

run_step run_cli local kill west
run_step rm -r "$cluster/data/node-2"
run_step mv "$directory/copy" "$cluster/data/node-2"
run_step run_cli local restart west
replace_primary west east
wait_until has_value order/2 second
if ! poll_until 5 has_entry first; then
	# has_entry also fails if the export does.
	check_step "reconcile export fails" poll_until 20 run_cli reconcile export
	grep --quiet '"first"' "$directory/step.log" || report_success "the purged value stayed deleted"
fi
run_cli reconcile list --all
report_failure "the reconciliation log has the purged value of order/1 again"
