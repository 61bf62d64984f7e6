#!/bin/bash
# The standby dies just before `policy set`, so the change commits and its confirmation times out. With CONTROL=1, the standby stays up.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 256MiB --lag-limit 60s
run_step run_cli put event/1 arrived
wait_until has_value event/1 arrived --standby
is_control_run || run_step run_cli local kill west
output=$(run_cli policy set --prefix event/ --ttl 1d 2>&1)
run_step run_cli local restart west
wait_until run_cli policy list
grep --quiet event/ "$directory/step.log" || report_setup_error "the change has not committed"
[[ $output =~ has\ the\ policy|may\ be\ in\ effect ]] || report_failure "the policy is in effect, and the command printed: $output"
report_success "the output does not deny the change"
