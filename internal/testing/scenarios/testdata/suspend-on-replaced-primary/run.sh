#!/usr/bin/env bash
# `standby suspend` names a primary that has not heard of a promotion. CONTROL=1 leaves out the promotion.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 512MiB --shards 4 --standby-nodes 1
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local link --cut
if is_control_run; then
	check_step "the suspension is refused" run_cli standby suspend --site east
	report_success "the current primary was suspended"
fi
run_step run_cli promote --force --allow-fewer-replicas
for flag in --allow-unreported-loss=false --allow-unreported-loss; do
	! run_cli standby suspend --site east "$flag" >"$directory/step.log" 2>&1 || report_failure "the replaced primary was suspended with $flag"
	grep -q 'plimsoll rejoin' "$directory/step.log" || report_failure "the refusal names no next step: $(get_last_line)"
done
report_success "the replaced primary was not suspended"
