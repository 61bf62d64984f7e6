#!/usr/bin/env bash
# `standby attach` replaces "west" by "north" (node 3) while west is paused. The primary then fails, and west resumes.
# It must refuse a standby read through the HTTP API. With CONTROL=1, the primary keeps running.
# expected-failure: the replaced standby serves its frozen row
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/thirdsite.sh" || exit 2
read_from_west() { send_http_request 2 '/v1/keys/order/1?standby=true'; }
has_frozen_row() { [ "$(read_from_west)" = accepted ]; }
is_read_refused() { read_from_west | grep WRONG_SITE; }
has_final_answer() { has_frozen_row || is_read_refused; }

replace_paused_standby
is_control_run || run_step run_cli local kill east
run_step run_cli local resume 2
if is_control_run; then wait_until is_read_refused; else wait_until has_final_answer; fi
! has_frozen_row || report_failure "the replaced standby serves its frozen row"
report_success "the replaced standby refuses the read"
