#!/usr/bin/env bash
# A switchover makes the one-copy site west the standby, and one of its three nodes dies as soon as the site has that role.
# The survivors must log its shards, so that writes continue. With CONTROL=1, the node dies after the command has returned.
# expected-failure: writes are refused
source "$(dirname "$0")/../lib/common.sh"

run_step run_cli local up --shards 4 --memory 400MiB --lag-limit 5s
wait_until run_cli switchover --allow-fewer-replicas --site east
wait_until run_cli status --check
run_step write_node_list
node_pid=$(jq '.nodes[] | select(.id == 6) | .pid' "$directory/nodes.json")
log_path=$(jq --raw-output '.nodes[] | select(.id == 6) | .log_path' "$directory/nodes.json")
kill_at_role_change() {
	grep --quiet 'site mode changed.*role=ROLE_STANDBY' < <(timeout 25 tail --lines 0 --follow --sleep-interval 0.01 "$log_path") && sleep 0.05 && kill -KILL "$node_pid"
}
is_control_run || { kill_at_role_change & background_pid=$!; }
sleep 1
cli_timeout_seconds=8 run_cli switchover --site west >"$directory/switchover.log" 2>&1
if is_control_run; then run_step run_cli local kill 6; else run_step wait "$background_pid"; fi
sleep 6
poll_until 10 run_cli put --timeout 2s marker value || report_failure "writes are refused beside one dead standby node: $(get_last_line)"
report_success "writes continue beside one dead standby node"
