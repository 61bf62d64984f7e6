#!/usr/bin/env bash
# A Python feed consumer is busy with one batch while an operator switches over and stops the old primary for maintenance.
# CONTROL=1 leaves the old primary running.
# expected-failure: ValueError
# intermittent: the cancellation must meet the node's error
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

run_step run_cli local up --memory 400MiB --shards 4 --primary-nodes 1 --standby-nodes 1
run_step run_cli put first value
wait_until has_value first value --standby
start_python_probe "$directory/resume"
wait_for_probe_ready
sleep 1
wait_until run_cli switchover
wait_until run_cli put last value
wait_until has_value last value --standby
is_control_run || run_step run_cli local restart east
sleep 1
touch "$directory/resume"
wait_for_probe_exit
report_success "$(get_last_line)"
