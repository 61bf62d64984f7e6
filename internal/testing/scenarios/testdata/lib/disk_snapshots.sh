# Imitates volume snapshots of data directories. Source it after common.sh. The nodes must be stopped.

# save_disks NODE_ID...
save_disks() {
	local node
	for node; do run_step cp -a "$cluster/data/node-$node" "$directory/saved-node-$node"; done
}
# revert_disks NODE_ID... overwrites the files in place. They keep their inodes, so only its observers can tell a node of the rollback.
revert_disks() {
	local node path
	for node; do
		while IFS= read -r path; do
			[ -e "$directory/saved-node-$node/$path" ] || run_step rm -r "$cluster/data/node-$node/$path"
		done < <(find "$cluster/data/node-$node" -depth -mindepth 1 -printf '%P\n')
		run_step cp -a "$directory/saved-node-$node/." "$cluster/data/node-$node"
	done
}
# override_start_wait lets the primary's nodes run without their silent observers.
override_start_wait() { run_step run_cli standby suspend --allow-unreported-loss; }
kill_sites() { run_step run_cli local kill east; run_step run_cli local kill west; }
start_sites() { run_step run_cli local up; wait_until run_cli put start-marker value; }
