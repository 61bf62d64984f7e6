#!/usr/bin/env bash
# Node 3 is down during a switchover to west and back, and returns with its intact disk while node 2 is down. CONTROL=1 leaves out the switchovers.
# expected-failure: the primary accepts no write
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 4 --standby-replicas 3 --witness
run_step run_cli put order/1 accepted
wait_until run_cli status --check
run_step run_cli local kill 3
if ! is_control_run; then
	wait_until run_cli switchover --site east
	wait_until run_cli switchover --site west
fi
run_step run_cli put order/1 shipped
wait_until has_value order/1 shipped --standby
run_step run_cli local kill 2
# The command can wait for the site to become available, which is the subject of the check.
cli_timeout_seconds=10 run_cli local restart 3 >/dev/null 2>&1
wait_until send_http_request 3 /metrics --fail --output /dev/null
poll_until 30 run_cli put --timeout 3s order/1 delivered ||
	report_failure "nodes 1 and 3 of 3 have run for 30 s with intact disks, and the primary accepts no write: $(get_last_line)"
report_success "nodes 1 and 3 form a majority"
