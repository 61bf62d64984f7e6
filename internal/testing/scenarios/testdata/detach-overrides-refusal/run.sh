#!/usr/bin/env bash
# The operator stops the primary for `site detach --lost 3`, which needs --allow-unreported-loss. That stop starts an automatic failover while the
# command waits for the status of the lost machine. The standby answers throughout, so the flag's statement is true. CONTROL=1 runs the command after the failover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2
is_armed() { run_cli status | grep 'Auto failover *armed'; }
write_to_west() { run_cli --endpoints "$(get_address 4 client_address)" put --timeout 3s order/1 west; }

run_step run_cli local up --shards 2 --memory 256MiB --standby-replicas 3 --witness --auto-failover-delay 5s
run_step run_cli put order/1 accepted
# A detachment keeps only the commits up to the common cut live.
wait_until has_value order/1 accepted --standby
wait_until is_armed
lost_address=$(get_address 3 client_address)
run_step run_cli local kill east
# A machine without power sends no TCP reset.
run_step nft "table inet scenario { chain input { type filter hook input priority 0; tcp dport ${lost_address##*:} drop; }; }"
sleep "${DELAY_SECONDS:-3.4}"
! is_control_run || sleep 4
detach_site east --lost 3 --allow-unreported-loss --allow-fewer-replicas
if ! is_detached_site_writable; then
	check_step "the detached site is read-only, and the standby has not taken over" poll_until 60 write_to_west
	check_step "the detached site serves no read" poll_until 60 run_detached_cli get --timeout 3s order/1
	[ "$(get_last_line)" = accepted ] || report_failure "order/1 is $(get_last_line) in the detached site"
	require_read_only ""
	report_success "the standby has taken over, and the detached site is read-only"
fi
check_step "the detached site accepts no write" poll_until 60 run_detached_cli put --timeout 3s order/1 east
poll_until 20 write_to_west || report_success "the detached site is writable, and the standby has not taken over"
report_failure "both sites accept writes, and site detach has reported no obstacle: $(jq --compact-output '{writable, obstacle: .plan.authorization_obstacle, warnings: .plan.warnings}' "$directory/detach.json")"
