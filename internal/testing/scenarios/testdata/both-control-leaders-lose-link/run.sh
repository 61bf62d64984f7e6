#!/usr/bin/env bash
# The control leader of each site loses its route to the other site. Both sites have three replicas, and the other four nodes reach each other.
# CONTROL=1 does the same to another node of each site.
source "$(dirname "$0")/../lib/common.sh" || exit 2

get_control_leader() { run_cli status | awk -v header="$1:" '/^Site/ { site = $2 } site == header && /control leader/ && $1 ~ /^[0-9]+$/ { print $1 }' | grep .; }

run_step run_cli local up --memory 512MiB --shards 6 --standby-replicas 3 --fault-controls
run_step run_cli put order/1 accepted
wait_until run_cli status --check
sleep 4
run_step get_control_leader east
primary_node=$(get_last_line)
run_step get_control_leader west
standby_node=$(get_last_line)
! is_control_run || primary_node=$((primary_node % 3 + 1)) standby_node=$((standby_node % 3 + 4))
run_step send_http_request "$primary_node" /debug/faults --fail --request PUT --data '{"drop_to":[4,5,6],"drop_from":[4,5,6]}'
run_step send_http_request "$standby_node" /debug/faults --fail --request PUT --data '{"drop_to":[1,2,3],"drop_from":[1,2,3]}'
# This exceeds the lag limit of 10 s.
sleep 15
run_cli status
check_step "no read succeeds from 15 s to 45 s after one node of each site has lost the other site" poll_until 30 run_cli get --timeout 5s order/1
check_step "no write succeeds" poll_until 10 run_cli put --timeout 5s order/1 shipped
report_success "reads and writes continue"
