#!/bin/bash
# The power of all nodes fails three times while clients commit, so their disks keep only what was synced. With CONTROL=1, the nodes are only killed.
# It needs root, to mount an ext4 image on a loop device.
source "$(dirname "$0")/../lib/common.sh" || exit 2
volume=$directory/volume device=
cluster=$volume/cluster
clean_up_extra() { [ -z "$device" ] || { poll_until 5 umount "$volume"; losetup --detach "$device"; }; }
# write_rows PREFIX commits transactions of three rows until the file stop exists, and records the acknowledged ones.
write_rows() {
	local index=0 key
	while [ -d "$directory" ] && [ ! -e "$directory/stop" ]; do
		key=$1-$((index++))
		! "$binary" --config "$directory/plimsoll.toml" txn --timeout 2s "put $key/a 1" "put $key/b 1" "put $key/c 1" >/dev/null 2>&1 ||
			echo "$key" >>"$directory/acknowledged"
	done
}
has_acknowledged() { [ "$(wc -l <"$directory/acknowledged")" -ge "$1" ]; }

run_step mkdir "$volume"
run_step truncate --size 32G "$directory/image"
run_step mkfs.ext4 -J size=16 "$directory/image"
run_step losetup --find --show "$directory/image"
device=$(get_last_line)
run_step mount "$device" "$volume"
run_step run_cli local up --no-standby --shards 4 --memory 512MiB
run_step cp "$cluster/plimsoll.toml" "$directory"
run_step touch "$directory/acknowledged"
run_step sync --file-system "$volume"

for round in 1 2 3; do
	run_step write_node_list
	expected_count=$(($(wc -l <"$directory/acknowledged") + 50))
	rm -f "$directory/stop"
	for writer in 1 2 3 4; do write_rows "$round-$writer" & done
	poll_until 60 has_acknowledged "$expected_count" || report_setup_error "the writers have not committed"
	run_step run_cli local pause east
	process_ids="$(jq '.nodes[].pid' "$directory/nodes.json") $(<"$cluster/run/link.pid")"
	is_control_run || run_step python3 "$script_directory/../lib/shutdown.py" "$volume" "$device"
	run_step kill -KILL $process_ids
	run_step touch "$directory/stop"
	wait
	wait_until umount "$volume"
	run_step mount "$device" "$volume"
	check_step "the nodes do not restart" run_cli local up
	check_step "the rows are unreadable" run_cli scan
	cut -d/ -f1 "$directory/step.log" | sort | uniq -c >"$directory/row-counts"
	partial_count=$(awk '$1 != 3' "$directory/row-counts" | wc -l)
	lost_count=$(comm -23 <(sort "$directory/acknowledged") <(awk '{ print $2 }' "$directory/row-counts" | sort) | wc -l)
	[ $((partial_count + lost_count)) -eq 0 ] || report_failure "after power failure $round, $lost_count acknowledged transactions are lost and $partial_count are partial"
done
report_success "all $(wc -l <"$directory/acknowledged") acknowledged transactions are whole"
