#!/usr/bin/env bash
# Both sites are promoted, and "east" rejoins with `put order/1 first`. Afterwards "west" commits `put order/1 second`, which a
# failover loses. Applying both entries must leave "second". CONTROL=1 keeps "east" instead, whose epochs are the higher ones.
# With APPLY_FIRST=1, the first entry is applied before the second write, whose entry must then be appliable.
source "$(dirname "$0")/../lib/common.sh" || exit 2
kept=west abandoned=east
! is_control_run || kept=east abandoned=west
get_entry_id() { run_cli reconcile export 2>/dev/null | jq --raw-output --arg value "$1" 'select(.mutations[0].value == $value) | .id'; }
put_abandoned_rows() {
	run_step run_cli put order/1 first
	run_step run_cli put order/2 unrelated
}

run_step run_cli local up --shards 2 --memory 512MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli put marker value
wait_until has_value marker value --standby
run_step run_cli promote --force --site west
wait_until has_status_text 'a later history'
[ "$abandoned" != west ] || put_abandoned_rows
run_step run_cli local kill west
wait_until has_status_text 'has been silent'
run_step run_cli promote --force --site east --allow-unreported-loss
[ "$abandoned" != east ] || put_abandoned_rows
run_step run_cli local restart west
wait_until has_status_text 'both sites started a timeline'
run_step run_cli rejoin --site "$abandoned"
[ "${APPLY_FIRST:-0}" != 1 ] || run_step run_cli reconcile apply --allow-affected --overwrite "$(get_entry_id first)"

run_step run_cli put second-marker value
wait_until has_value second-marker value --standby
run_step run_cli local link --cut
run_step run_cli put order/1 second
run_step run_cli local kill "$kept"
run_step run_cli promote --force
run_step run_cli local link --heal
run_step run_cli local restart "$kept"
run_step run_cli rejoin --site "$kept"

run_cli reconcile list
if [ "${APPLY_FIRST:-0}" = 1 ]; then
	check_step "the later entry cannot be applied" run_cli reconcile apply --allow-affected --overwrite "$(get_entry_id second)"
else
	run_step apply_pending_entries --include-inserts --overwrite
fi
value=$(run_cli get order/1) || report_setup_error "get failed"
[ "$value" = second ] || report_failure "order/1 is \"$value\" after both entries were applied, but \"second\" was committed later"
report_success "the entries were applied in commit order"
