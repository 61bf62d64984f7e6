#!/usr/bin/env bash
# The nodes 2 and 3 lose their disks twice. The second `node recover` starts while node 1 still obeys the order of the first.
# CONTROL=1 lets that order expire in between.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

run_step run_cli local up --memory 512MiB --shards 2 --primary-nodes 3 --no-standby
wait_until run_cli put order/1 accepted
poll_until 60 is_primary_replicated || report_setup_error "some replicas are behind"
run_step run_cli local wipe 2 3
run_step run_cli node recover --lost 2,3 --force --allow-unreported-loss
run_step run_cli local restart 2 3
poll_until 60 is_primary_replicated || report_setup_error "some replicas are behind after the first recovery"
! is_control_run || sleep 11
run_step run_cli local wipe 2 3
check_step "the second node recover fails" run_cli node recover --lost 2,3 --force --allow-unreported-loss
poll_until 30 run_cli put order/2 accepted --timeout 5s || report_failure "the site accepts no write after the second recovery"
report_success "the site has been recovered twice"
