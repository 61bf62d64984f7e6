#!/usr/bin/env bash
# Node 3 is down during a switchover from east to west. East is then stopped for maintenance, and node 3 starts first.
# West must be able to go on without its standby. CONTROL=1 leaves node 3 stopped.
source "$(dirname "$0")/../lib/common.sh" || exit 2

are_reads_refused() { send_http_request 4 /v1/keys/order/1 | grep 'no read lease'; }

run_step run_cli local up --memory 512MiB --shards 4 --standby-replicas 3
run_step run_cli put order/1 accepted
wait_until run_cli status --check
run_step run_cli local kill 3
run_step run_switchover --site east
run_step run_cli local kill 1 2
is_control_run || run_step run_cli local restart 3
wait_until are_reads_refused
cli_timeout_seconds=60 check_step "the only primary refuses reads and writes, and cannot be suspended" \
	run_cli standby suspend --site west --allow-unreported-loss
check_step "west serves no read after the suspension" poll_until 10 send_http_request 4 /v1/keys/order/1 --fail
report_success "the suspension has resumed reads"
