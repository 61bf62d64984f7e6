#!/usr/bin/env bash
# `node recover` starts a timeline, and one node of the one-copy standby dies as it follows. The survivors must log its shards,
# so that writes continue. With CONTROL=1, the node dies after the deployment is healthy again.
source "$(dirname "$0")/../lib/common.sh"

run_step run_cli local up --shards 4 --memory 400MiB --lag-limit 5s
run_step run_cli put marker first
wait_until run_cli verify
run_step write_node_list
node_pid=$(jq '.nodes[] | select(.id == 6) | .pid' "$directory/nodes.json")
log_path=$(jq --raw-output '.nodes[] | select(.id == 6) | .log_path' "$directory/nodes.json")
kill_at_mode_change() {
	grep --quiet 'site mode changed.*role=ROLE_STANDBY' < <(timeout 40 tail --lines 0 --follow --sleep-interval 0.01 "$log_path") && sleep 0.05 && kill -KILL "$node_pid"
}
run_step run_cli local wipe 1 2
is_control_run || { kill_at_mode_change & background_pid=$!; }
sleep 1
run_cli node recover --lost 1,2 --force
run_step run_cli local restart 1 2
if is_control_run; then wait_until run_cli status --check; sleep 2; run_step run_cli local kill 6; else run_step wait "$background_pid"; fi
sleep 8
run_cli status
poll_until 10 run_cli put --timeout 2s marker value || report_failure "writes are refused beside one dead standby node: $(get_last_line)"
report_success "writes continue beside one dead standby node"
