#!/usr/bin/env bash
# The primary's control leader can no longer send to the standby, but still hears it. All other connections work.
# CONTROL=1 makes that node lose the standby in both directions.
source "$(dirname "$0")/../lib/common.sh" || exit 2

get_control_leader() { run_cli status | awk '/^Site/ { site = $2 } site == "east:" && /control leader/ && $1 ~ /^[0-9]+$/ { print $1 }' | grep .; }

run_step run_cli local up --memory 512MiB --shards 4 --fault-controls
run_step run_cli put order/1 accepted
wait_until run_cli status --check
sleep 4
run_step get_control_leader
leader=$(get_last_line)
faults='{"drop_to":[4,5,6]}'
! is_control_run || faults='{"drop_to":[4,5,6],"drop_from":[4,5,6]}'
run_step send_http_request "$leader" /debug/faults --fail --request PUT --data "$faults"
# This exceeds the lag limit of 10 s.
sleep 15
check_step "no read succeeds from 15 s to 30 s after one node's fault" poll_until 15 run_cli get --timeout 5s order/1
report_success "reads continue"
