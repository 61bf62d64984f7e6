#!/usr/bin/env bash
# After `node recover --lost 3,4`, node 2 is the only voter of the standby's groups. A copy of its disk starts with --restored beside the primary and the returning nodes,
# and the cut-off original is promoted. East must have stopped by then. CONTROL=1 lets nodes 3 and 4 rejoin before the copy.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/machines.sh" || exit 2
cli_timeout_seconds=40

WITNESS=0 SHARDS=1 STANDBY_REPLICAS=3 start_cluster 1 "2 3 4"
stop_machines 3 4
run_step run_cli_on 2 node recover --lost 3,4 --force --allow-unreported-loss
if is_control_run; then start_machines 3 4; wait_until_healthy 1; stop_machines 3 4; else sleep 5; fi
create_machines 2a
kill -STOP "${machine_pids[2]}"
copy_disk 2 2a
set_groups 2 "1 2a 3 4"
start_restored 2a
start_machines 3 4
kill -CONT "${machine_pids[2]}"
sleep 6
poll_until 15 run_cli_only_on 2 promote --force --site west --allow-fewer-replicas || report_success "the original cannot be promoted"
wait_until write_key 2 account/7 west
poll_until 5 write_key 1 account/7 east || report_success "east has stopped: $(get_last_line)"
report_failure "both sites acknowledge writes: account/7 is $(read_key 1 account/7) on node 1 and $(read_key 2 account/7) on node 2"
