#!/usr/bin/env bash
# East has nodes 1 to 4. The disks of nodes 1 and 3 are copied during `node remove 3`, before node 4 has joined the control group.
# The copies start with --restored beside the standby, while the originals keep the witness. Only one side may acknowledge writes.
# CONTROL=1 copies the disks without `node remove`.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2
source "$script_directory/../lib/control_move.sh" || exit 2

FAULT_CONTROLS=1 SHARDS=1 start_cluster "1 2 3 4" 5
start_copies_during_move 1 2 3 4 "1 3 20" "1a 3a 2 4 5"
sleep 4
wait_until run_cli_only_on 1 standby suspend
poll_until 15 write_key 2 k/0 copies || report_success "the copies' side accepts no write"
sleep 10
for key in k/{1..8}; do
	write_key 1 $key originals >/dev/null && write_key 2 $key copies >/dev/null &&
		report_failure "both sides acknowledge writes without an override: $key is $(read_key 1 $key) on node 1 and $(read_key 2 $key) on node 2"
done
report_success "only one side acknowledges writes"
