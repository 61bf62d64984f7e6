#!/usr/bin/env bash
# The control voters of a primary are restored from copies that lack a change of the site's state, while node 4 keeps running.
# The primary must fence itself once it hears of a promotion, and must rejoin. CONTROL=1 makes the change before the copies.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2

change_site_state() {
	run_step run_cli standby suspend
	sleep 2
}
is_east_fenced() { send_http_request 4 /v1/KeyValue/GetTopology -d '{}' | jq --exit-status '.role == "FENCED"'; }

run_step run_cli local up --memory 512MiB --shards 4 --primary-nodes 4 --standby-nodes 1
run_step run_cli put order first
wait_until has_value order first --standby
! is_control_run || change_site_state
run_step run_cli local pause 1 2 3
save_disks 1 2 3
run_step run_cli local resume 1 2 3
wait_until run_cli status --check
is_control_run || change_site_state
run_step run_cli put order second
wait_until has_value order second --standby

run_step run_cli local kill 1 2 3
for node in 1 2 3; do
	run_step rm -r "$cluster/data/node-$node"
	run_step mv "$directory/saved-node-$node" "$cluster/data/node-$node"
done
run_cli local restart 1 2 3 >/dev/null 2>&1
sleep 5
# Without a witness, the originals of restored voters could still serve under the suspension. They are stopped, so the override is true.
run_step run_cli promote --force --allow-fewer-replicas --allow-unreported-loss --site west
wait_until run_cli put order new-primary

poll_until 20 is_east_fenced || report_failure "east has not fenced itself 20 s after the promotion, although the link works"
cli_timeout_seconds=40 run_cli rejoin --site east >"$directory/step.log" 2>&1 || report_failure "rejoin fails: $(get_last_line)"
report_success "east has fenced itself and rejoined"
