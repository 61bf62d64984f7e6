# Shared steps of the scenarios in which OpenSnapshot calls time out. Source it after common.sh.

build_snapshot_workers() { build_probe "$script_directory/../lib/snapshot_workers"; }

# cut_link_beside_snapshot_workers PROBE_FLAG... starts a cluster and the probe, and returns 5 s after it has cut the link between the sites.
cut_link_beside_snapshot_workers() {
	run_step run_cli local up --shards 4 --memory 512MiB
	run_step run_cli put order/1 accepted
	wait_until has_value order/1 accepted --standby
	"$directory/probe" -endpoint "$(get_address 1 client_address)" "$@" >"$directory/probe.log" 2>&1 &
	background_pid=$!
	wait_for_probe_ready
	sleep 1
	is_control_run || run_step run_cli local link --cut
	sleep 5
}
