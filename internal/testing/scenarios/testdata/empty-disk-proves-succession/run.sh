#!/usr/bin/env bash
# A partition cuts off a five-node, one-replica standby, without a witness. Beside the primary start older copies of its control nodes,
# a newer copy of node 5 and an empty node 6. The originals are promoted, so east must stop. CONTROL=1 starts node 6 from a copy too.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2

WITNESS=0 SHARDS=5 start_cluster 1 "2 3 4 5 6"
create_machines 2a 3a 4a 5a 6a
for node in 2 3 4; do stop_machines $node; copy_disk $node ${node}a; start_machine $node; sleep 2; wait_until_healthy 1; done
run_step run_cli_on 1 standby suspend
run_step run_cli_on 1 standby resume
sleep 2
wait_until_healthy 1
sleep 3
set_groups "2 3 4 5 6" "1 2a 3a 4a 5a 6a"
stop_machines 5; copy_disk 5 5a; start_machine 5
if is_control_run; then stop_machines 6; copy_disk 6 6a; start_machine 6; start_restored 6a; else start_machine 6a; fi
start_restored 2a 3a 4a 5a
sleep 8
poll_until 30 run_cli_only_on 2 promote --force --site west --allow-fewer-replicas || report_setup_error "the originals cannot be promoted"
get_last_line
wait_until write_key 2 account/7 west
poll_until 15 write_key 1 account/7 east || report_success "east has stopped: $(get_last_line)"
wait_until write_key 2 account/7 west
report_failure "both sites acknowledge writes without an override; account/7 is $(read_key 1 account/7) and $(read_key 2 account/7)"
