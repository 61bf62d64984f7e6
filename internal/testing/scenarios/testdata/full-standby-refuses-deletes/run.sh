#!/usr/bin/env bash
# The only node of the standby falls below min_free_disk, and the operator deletes rows to free its space.
# With CONTROL=1, the primary's node falls below min_free_disk instead.
# expected-failure: a delete is refused|has not applied the delete
source "$(dirname "$0")/../lib/common.sh"

low_node=2
! is_control_run || low_node=1
low_disk=$cluster/data/node-$low_node
clean_up_extra() { umount --lazy "$low_disk" 2>/dev/null; }
get_free_mebibytes() { df -m --output=avail "$low_disk" | tail -n 1 | tr -d ' '; }
is_disk_space_low() { run_cli status --output json | jq --exit-status "[.sites[].nodes[] | select(.id == $low_node)][0].admission.low_disk_space"; }
is_absent_from_standby() { run_cli scan --standby --timeout 2s "$1" >"$directory/rows" && [ ! -s "$directory/rows" ]; }

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
run_step run_cli local kill "$low_node"
run_step mv "$low_disk" "$directory/original"
run_step mkdir "$low_disk"
run_step mount -t tmpfs -o size=600M,mode=700 tmpfs "$low_disk"
run_step cp -a "$directory/original/." "$low_disk"
run_step run_cli local restart "$low_node"
wait_until run_cli status --check
generate_rows 20000 >"$directory/rows.jsonl"
run_step run_cli import "$directory/rows.jsonl"

# local up sets min_free_disk to 128 MiB. The log gives up segments when space is low, so the second pass takes their space too.
for pass in 1 2; do
	free_mebibytes=$(get_free_mebibytes)
	((free_mebibytes <= 110)) || run_step fallocate -l $((free_mebibytes - 110))M "$low_disk/other-data-$pass"
	sleep 6
done
wait_until is_disk_space_low

run_cli delete --atomic --prefix row/000 --timeout 15s >"$directory/step.log" 2>&1 || record_failure "a delete is refused: $(get_last_line | cut -c1-110)"
if [ -n "$failures" ]; then
	run_step run_cli standby suspend
	run_step run_cli delete --atomic --prefix row/000
fi
poll_until 20 is_absent_from_standby row/000 || record_failure "the standby has not applied the delete after 20 s, with $(get_free_mebibytes) MiB free"
report_result "both sites apply a delete while node $low_node is below min_free_disk"
