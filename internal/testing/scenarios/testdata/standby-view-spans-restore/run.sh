#!/usr/bin/env bash
# Both sites are restored from earlier copies, with `start --restored`, between the two reads of one ViewStandby.
# It must not return a part of a transaction. CONTROL=1 restarts the sites without the restore.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
list_endpoints() { awk -F'"' '$1 == "client_address = " { print $2 }' "$cluster/plimsoll.toml"; }

build_probe
run_step run_cli local up --shards 2 --standby-nodes 1 --memory 512MiB
wait_until run_cli put start-marker value
kill_sites
run_step cp -a "$cluster/data" "$directory/copy"
start_sites
"$directory/probe" "$directory/restarted" $(list_endpoints) >"$directory/probe.log" 2>&1 &
background_pid=$!
wait_for_probe_ready
kill_sites
if is_control_run; then
	start_sites
else
	run_step rm -r "$cluster"/data/node-*
	run_step cp -a "$directory"/copy/node-* "$cluster/data"
	for node in 1 2 3 4; do
		"$binary" start --config "$cluster/plimsoll.toml" --node "$node" --restored >"$directory/node-$node.log" 2>&1 &
		node_pids+=" $!"
	done
	clean_up_extra() { kill -KILL $node_pids; wait; } 2>/dev/null
fi
wait_until run_cli put start-marker last
wait_until has_value start-marker last --standby
touch "$directory/restarted"
wait_for_probe_exit
report_success "$(get_last_line)"
