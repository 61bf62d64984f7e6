#!/usr/bin/env bash
# A node is below min_free_disk. A client sends cross-shard commits of 1 MB of conditions, first without a mutation and then
# with one delete. Their log records must not fill the disk. With CONTROL=1, each commit has a put, for which the node refuses it.
source "$(dirname "$0")/../lib/common.sh"
source "$script_directory/../lib/python.sh"
clean_up_extra() { umount --lazy "$cluster" 2>/dev/null; }
get_free_mebibytes() { df -m --output=avail "$cluster" | tail -n 1 | tr -d ' '; }
is_disk_space_low() { run_cli status --output json | jq --exit-status '.sites[0].nodes[0].admission.low_disk_space'; }

run_step mkdir "$cluster"
run_step mount -t tmpfs -o size=800M tmpfs "$cluster"
run_step run_cli local up --shards 4 --primary-nodes 1 --no-standby --memory 1GiB
run_step sed -i 's/^min_free_disk = .*/min_free_disk = "512MiB"/' "$cluster/plimsoll.toml"
run_step run_cli local restart 1
run_step run_cli put row value
run_step fallocate -l $(($(get_free_mebibytes) - 280))M "$cluster/other-data"
wait_until is_disk_space_low
for kind in none delete; do
	! is_control_run || kind=put
	start_python_probe "$kind"
	wait_for_probe_exit
	summary="$(get_last_line), and $(get_free_mebibytes) MiB are free"
	echo "$summary"
	[ "$(get_free_mebibytes)" -ge 64 ] || report_failure "$summary"
done
check_step "a delete fails" run_cli delete row
report_success "$summary"
