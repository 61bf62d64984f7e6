#!/usr/bin/env bash
# A node of a primary with one replica, as after `promote --allow-fewer-replicas`, returns with an empty disk. The standby is healthy.
# `node recover --force` without --lost, as documented for running nodes, must be refused, and name the promotion, which must work.
# With CONTROL=1, the node stays down and is named in --lost.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90 flags=()

run_step run_cli local up --shards 5 --memory 256MiB --primary-replicas 1 --standby-replicas 3
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli local wipe 2
if is_control_run; then flags=(--lost 2); else run_step run_cli local restart 2; fi
sleep 5
for mode in --dry-run --force; do
	run_cli node recover "${flags[@]}" $mode >"$directory/step.log" 2>&1
	grep --quiet '^Error: .*promote the standby' "$directory/step.log" || report_failure "node recover $mode does not name the promotion: $(get_last_line)"
done
check_step "the promotion fails" run_cli promote --force --site west
check_step "the row is missing" has_value order/1 accepted
report_success "the recovery is refused, and the promotion works"
