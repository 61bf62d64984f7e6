#!/usr/bin/env bash
# The primary is gone, and two of the three replicas in the standby lose their disks. CONTROL=1 loses only one.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=45

lost_nodes=(5 6)
! is_control_run || lost_nodes=(6)
run_step run_cli local up --memory 512MiB --shards 2 --standby-replicas 3
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
wait_until run_cli verify
run_step run_cli local kill east
run_step run_cli local wipe "${lost_nodes[@]}"
run_step run_cli local restart "${lost_nodes[@]}"

# The operator permits a recovery from the survivor. The promotion decides the result.
is_control_run || cli_timeout_seconds=15 run_cli node recover --force
poll_until 20 run_cli promote --force --site west || report_failure "the standby has a complete replica, and cannot be promoted: $(get_last_line)"
wait_until has_value order/1 accepted
report_success "the promoted site has the commit"
