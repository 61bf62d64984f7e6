#!/usr/bin/env bash
# Without a witness, `promote --force --site east` reaches east just after it has fenced itself for west's promotion, over a working link.
# With the lag limit enforced or lifted, one site must serve afterwards. CONTROL=1 sends the command after west's promotion.
source "$(dirname "$0")/../lib/common.sh" || exit 2

for limit in enforced lifted; do
	run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 256MiB
	run_step run_cli local link --delay 200ms
	wait_until run_cli put order/1 accepted
	wait_until run_cli status --check
	[ "$limit" = enforced ] || run_step run_cli standby suspend
	sleep 2
	run_cli_in_site west promote --force --site west &
	promotion_pid=$!
	if is_control_run; then wait "$promotion_pid"; else wait_until grep 'fence=PROMOTION' "$cluster/logs/node-1.log"; fi
	run_cli_in_site east promote --force --site east
	wait "$promotion_pid"
	poll_until 15 run_cli put --timeout 2s order/1 shipped || report_failure "no site accepts writes with the lag limit $limit: $(run_cli status | grep '^Site' | paste -s -d ';')"
	delete_cluster
done
report_success "one site accepts writes"
