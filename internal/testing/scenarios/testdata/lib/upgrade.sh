# Helpers for the scenarios of an upgrade. They build the release in $release, by default the previous one, as previous_binary.
previous_binary=$directory/plimsoll-previous
build_release "${release:-4ec7aff2}" "$previous_binary"

run_previous_cli() { binary=$previous_binary run_cli "$@"; }
# upgrade_nodes NODE_ID... restarts each node with the new binary, as a rolling upgrade does.
upgrade_nodes() {
	local node_id
	for node_id; do
		run_step run_cli local restart "$node_id"
		poll_until 60 run_cli status --check || report_setup_error "the cluster is unhealthy after the restart of node $node_id"
	done
}
# start_previous_cluster FLAG... starts the previous release, with order/1 = accepted in both sites.
start_previous_cluster() {
	run_step run_previous_cli local up --memory 256MiB --shards 3 "$@"
	run_step run_previous_cli put order/1 accepted
	binary=$previous_binary wait_until has_value order/1 accepted --standby
}
# is_site_matching SITE JQ_CONDITION evaluates the condition on the status of SITE.
is_site_matching() { run_cli status --output json | jq --exit-status ".sites[] | select(.site == \"$1\") | $2"; }
# record_east_answers records a failure if node 1 serves, although west has been promoted and has overwritten order/1.
record_east_answers() {
	[ "$(send_http_request 1 /v1/keys/order/1 --fail --max-time 4 2>/dev/null)" != accepted ] || record_failure "east returns the overwritten value \"accepted\""
	! send_http_request 1 /v1/keys/order/2 --fail --max-time 4 --request PUT --data east >/dev/null 2>&1 || record_failure "east acknowledges a write beside the primary west"
}
# promote_migrated_standby stops both sites under a lifted lag limit, migrates and promotes west, and overwrites order/1 there.
promote_migrated_standby() {
	run_step run_previous_cli standby suspend
	run_step run_cli local kill east west
	run_step run_cli local restart west
	check_step "the migrated standby cannot be promoted" poll_until 30 run_cli promote --force --allow-unreported-loss
	wait_until run_cli put order/1 cancelled
}
