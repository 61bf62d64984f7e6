#!/usr/bin/env bash
# After `node recover --lost 2,3`, the survivor restarts cleanly before the lost nodes are replaced. The site must serve again. CONTROL=1 starts nodes 2 and 3 first.
# expected-failure: ^FAIL: the survivor accepts no write after a clean restart.*until more observers vouch
source "$(dirname "$0")/../lib/common.sh" || exit 2
run_step run_cli local up --memory 256MiB --shards 3 --witness
wait_until run_cli status --check
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli local wipe 2 3
run_step run_cli node recover --lost 2,3 --force
wait_until run_cli put order/2 accepted
! is_control_run || { run_step run_cli local restart 2 3; wait_until run_cli status --check; }
sleep 3
run_step run_cli local restart 1
! poll_until 12 run_cli put --timeout 2s order/3 accepted || report_success "the survivor serves after its restart"
poll_until 20 has_status_text 'until more observers vouch'
report_failure "the survivor accepts no write after a clean restart: $(get_last_line)"
