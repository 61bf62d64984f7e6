#!/usr/bin/env bash
# West, the standby, has nodes 2 to 5, and there is no witness. The disks of nodes 2 and 4 are copied during `node remove 4`, before node 5 has joined the control group.
# The copies start with --restored beside the primary, and the cut-off originals are promoted. East must have stopped by then.
# CONTROL=1 copies the disks without `node remove`.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2
source "$script_directory/../lib/control_move.sh" || exit 2

FAULT_CONTROLS=1 WITNESS=0 SHARDS=1 STANDBY_REPLICAS=3 start_cluster 1 "2 3 4 5"
start_copies_during_move 2 3 4 5 "2 4" "1 2a 4a 3 5"
sleep 6
poll_until 30 run_cli_only_on 2 promote --force --site west --allow-fewer-replicas || report_setup_error "the originals cannot be promoted"
wait_until write_key 2 account/7 west
poll_until 5 write_key 1 account/7 east || report_success "east has stopped: $(get_last_line)"
report_failure "both sites acknowledge writes without an override: account/7 is $(read_key 1 account/7) on node 1 and $(read_key 2 account/7) on node 2"
