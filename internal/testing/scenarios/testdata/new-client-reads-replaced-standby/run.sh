#!/usr/bin/env bash
# Site "north" (node 3) replaces the standby "west" while that is unreachable. The primary then fails, and west returns. A new client that reaches
# both standbys must not read west's frozen rows. With CONTROL=1, west stays paused.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/thirdsite.sh" || exit 2

replace_paused_standby
run_step run_cli local kill east
if ! is_control_run; then
	run_step run_cli local resume 2
	wait_until send_http_request 2 '/v1/keys/order/1?standby=true&max_age=0' --fail
fi
endpoints=$(get_address 1 client_address),$(get_address 2 client_address),$(get_address 3 client_address) stale_count=0
for _ in {1..8}; do
	run_step timeout 20 "$binary" --endpoints "$endpoints" get --standby --max-age 0 order/1
	[ "$(get_last_line)" = shipped ] || ((++stale_count))
done
((stale_count == 0)) || report_failure "$stale_count of 8 standby reads have returned the replaced standby's row, although the attached standby is current and reachable"
report_success "all standby reads have used the attached standby"
