#!/usr/bin/env bash
# `standby attach` replaces "west" by "north" (node 3) while west is paused. The primary then fails, and west resumes.
# It must refuse a standby read through the HTTP API once its state is older than the lag limit. With CONTROL=1, the primary keeps running.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/thirdsite.sh" || exit 2
read_from_west() { send_http_request 2 "/v1/keys/order/1?standby=true${1:-}" "${@:2}"; }
has_frozen_row() { [ "$(read_from_west "$@")" = accepted ]; }
is_read_refused() { read_from_west | grep -E 'WRONG_SITE|STANDBY_BEHIND'; }
has_final_answer() { has_frozen_row || is_read_refused; }

replace_paused_standby
# West has received nothing since before this point, so it now passes the lag limit of 10 s.
sleep 10
is_control_run || run_step run_cli local kill east
run_step run_cli local resume 2
if is_control_run; then wait_until is_read_refused; else wait_until has_final_answer; fi
! has_frozen_row || report_failure "the replaced standby serves its frozen row"
if ! is_control_run; then
	poll_until 30 has_frozen_row '&max_age=0' || report_failure "the standby refuses a read of any age: $(read_from_west '&max_age=0')"
	age_ms=$(read_from_west '&max_age=1h' --include | sed -n 's/^Plimsoll-Age-Ms: \([0-9]*\).*/\1/p')
	((${age_ms:-0} >= 10000)) || report_failure "the standby reports the age \"$age_ms\" ms, expected at least 10000"
fi
report_success "the replaced standby refuses the read"
