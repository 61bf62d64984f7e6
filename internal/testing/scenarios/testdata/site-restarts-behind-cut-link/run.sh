#!/usr/bin/env bash
# Behind a cut link, the primary restarts, and then the standby does in the middle of its promotion. Each site must elect
# its leaders, and serve nothing until the other one or an operator vouches for its disks.
source "$(dirname "$0")/../lib/common.sh" || exit 2

has_leaders() {
	run_cli_in_site "$1" status --output json | jq --exit-status --arg site "$1" '.sites[] | select(.site == $site) |
		(.waiting_nodes | length) == 3 and .control_leader > 0 and all(.shards[]; .leader > 0 and (.in_doubt_count // 0) == 0)'
}
# restart_site SITE GET_FLAG...
restart_site() {
	run_step run_cli local kill "$1"
	cli_timeout_seconds=10 run_cli local restart "$1" >/dev/null 2>&1
	poll_until 20 has_leaders "$1" || report_failure "site $1 has elected no leaders for 20 s"
	! run_cli_in_site "$1" get --timeout 1s "${@:2}" order/1 >/dev/null 2>&1 || report_failure "site $1 has answered a read without the other site's vote"
}

run_step run_cli local up --shards 4 --memory 256MiB --standby-replicas 3
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli local link --cut
restart_site east
run_step run_cli local link --heal
check_step "the primary accepts no write after the link's return" poll_until 20 run_cli put order/1 shipped
wait_until run_cli verify

run_step run_cli local link --cut
run_step run_cli local kill east
wait_until start_promotion
restart_site west
check_step "the override fails" run_cli_in_site west standby suspend --allow-unreported-loss
check_step "the new primary accepts no write" poll_until 40 run_cli put order/2 accepted
check_step "the new primary lacks the row" poll_until 20 has_value order/1 shipped
report_success "both sites have elected leaders, and have served only afterwards"
