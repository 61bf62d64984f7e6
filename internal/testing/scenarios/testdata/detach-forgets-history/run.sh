#!/usr/bin/env bash
# A failover loses an insert. The new primary is then detached with all of its disks. Nobody touches the key,
# so its entry must stay unchanged and be applied by `apply --all --include-inserts`. CONTROL=1 leaves out the detachment.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2
run_final_cli() { if is_control_run; then run_cli "$@"; else run_detached_cli "$@"; fi; }

run_step run_cli local up --shards 2 --memory 256MiB --primary-nodes 1 --standby-nodes 1
fail_over_and_rejoin 'put order/1 accepted'
run_step run_cli put merge-marker value
wait_until has_value merge-marker value --standby
if ! is_control_run; then
	run_step run_cli local kill east
	detach_site west --allow-unreported-loss
fi
wait_until run_final_cli put writable value
is_changed=$(run_final_cli reconcile export | jq '.mutations[0].changed_since_fork')
cli_function=run_final_cli apply_pending_entries --include-inserts >"$directory/step.log" 2>&1
[ "$is_changed" = false ] || report_failure "changed_since_fork is $is_changed for a key that no client has written: $(get_last_line)"
run_final_cli get order/1 | grep --quiet accepted || report_failure "apply --all --include-inserts has not applied the entry: $(get_last_line)"
report_success "the entry is unchanged and applied"
