#!/usr/bin/env bash
# The witness is removed and added while node 3 is dead, and the standby is lost later. CONTROL=1 kills node 3 after the two commands.
# expected-failure: the limit is not lifted
source "$(dirname "$0")/../lib/common.sh" || exit 2
is_auto_suspension_enabled() { run_cli status --output json | jq --exit-status '.sites[] | select(.site == "east") | .standby.auto_suspension_enabled'; }

run_step run_cli local up --memory 256MiB --shards 4 --witness --auto-suspend-delay 2s
wait_until is_auto_suspension_enabled
is_control_run || run_step run_cli local kill 3
wait_until run_cli witness remove
wait_until run_cli witness add
sleep 2
! is_control_run || run_step run_cli local kill 3
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli local kill west
# Writes are refused after 8 s unless the limit is lifted.
sleep 10
check_step "the limit is not lifted, although a witness votes and every node has auto_suspend_delay" run_cli put --timeout 10s order/1 shipped
report_success "the primary has suspended the standby automatically"
