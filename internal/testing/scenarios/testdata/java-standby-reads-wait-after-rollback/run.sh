#!/usr/bin/env bash
# A Java client reads the standby. The disks of both sites are then reverted to a time before several elections. CONTROL=1 only restarts the nodes.
# expected-failure: the earlier client's read failed
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

# write_marker VALUE waits until the standby has the write.
write_marker() {
	run_step run_cli put replication-marker "$1"
	wait_until has_value replication-marker "$1" --standby
}

build_java_probe
run_step run_cli local up --memory 512MiB --shards 1 --primary-nodes 1 --standby-nodes 1
write_marker first
run_step run_cli local kill east west
save_disks 1 2
run_step run_cli local restart west
# Each election skips a range of epochs.
for _ in 1 2 3; do
	run_step run_cli local restart east
	write_marker "$RANDOM"
done
start_java_probe "$directory/restarted"
wait_for_probe_ready

run_step run_cli local kill east west
is_control_run || revert_disks 1 2
run_step run_cli local restart east west
write_marker last
touch "$directory/restarted"
wait_for_probe_exit
report_success "$(get_last_line)"
