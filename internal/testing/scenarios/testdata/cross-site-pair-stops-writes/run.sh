#!/usr/bin/env bash
# One primary node and one standby node, neither a control leader, cannot reach each other. Both sites have three replicas, and all other connections work.
# CONTROL=1 cuts that primary node off from all standby nodes instead.
source "$(dirname "$0")/../lib/common.sh" || exit 2

has_other_control_leaders() { [ "$(run_cli status | awk '/control leader/ && $1 ~ /^[1346]$/' | wc -l)" = 2 ]; }

run_step run_cli local up --memory 512MiB --shards 6 --standby-replicas 3 --fault-controls
run_step run_cli put order/1 accepted
wait_until run_cli status --check
sleep 4
wait_until has_other_control_leaders
faults='{"drop_to":[5],"drop_from":[5]}'
! is_control_run || faults='{"drop_to":[4,5,6],"drop_from":[4,5,6]}'
run_step send_http_request 2 /debug/faults --fail --request PUT --data "$faults"
# This exceeds the lag limit of 10 s.
sleep 12
run_cli status
check_step "no write succeeds from 12 s to 42 s after the connection between nodes 2 and 5 has failed" poll_until 30 run_cli put --timeout 2s order/1 shipped
report_success "writes continue"
