#!/usr/bin/env bash
# The link is cut under a lifted limit, and an operator who reaches both sites passes the override. CONTROL=1 stops the primary first.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli standby suspend
run_step run_cli local link --cut
if ! is_control_run; then
	! run_cli promote --force --allow-unreported-loss >"$directory/step.log" 2>&1 || report_failure "both sites are primaries"
	grep -q 'node 1 answers as the primary' "$directory/step.log" || report_failure "the refusal does not name the primary: $(get_last_line)"
	check_step "the primary accepts no write" run_cli put order/2 accepted
fi
run_step run_cli local kill east
check_step "a true override is refused" run_cli promote --force --allow-unreported-loss
report_success "only a stopped primary is overridden"
