#!/usr/bin/env bash
# After the loss of the primary, the standby's control leader pauses for 1.2 s. A delay of 100 ms on the other two nodes splits their first vote.
# With CONTROL=1, they have no delay.
# expected-failure: has not taken over
source "$(dirname "$0")/../lib/common.sh" || exit 2

get_standby_field() { run_cli_in_site west status --output json | jq --compact-output --exit-status ".sites[] | select(.site == \"west\") | $1"; }
set_follower_faults() { for node_id in 2 3 4; do ((node_id == leader_id)) || send_http_request "$node_id" /debug/faults --fail --request PUT --data "$1" || return; done; }
list_elections() { grep --no-filename 'leading the control group' "$cluster"/logs/node-[234].log | sort; }

run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --standby-replicas 3 --witness --auto-failover-delay 8s --fault-controls
run_step run_cli put order/1 accepted
wait_until get_standby_field .auto_failover.armed
wait_until has_value order/1 accepted --standby
sleep 3
leader_id=$(get_standby_field .control_leader)
leader_pid=$(run_cli local list --output json | jq ".nodes[$leader_id - 1].pid")
run_step run_cli local kill east
sleep 0.5
run_step get_standby_field .auto_failover.armed
election_count=$(list_elections | wc --lines)
is_control_run || run_step set_follower_faults '{"receive_delay_ms": 100}'
pause_time_ms=$(date +%s%3N)
run_step kill -STOP "$leader_pid"
sleep 1.2
run_step kill -CONT "$leader_pid"
run_step set_follower_faults '{}'
sleep 2
list_elections | tail -n +"$election_count"
election_time=$(list_elections | sed -n "$((election_count + 1))s/^time=\([^ ]*\).*/\1/p")
[ -n "$election_time" ] || report_setup_error "no control leader was elected"
leaderless_ms=$(($(date --date "$election_time" +%s%3N) - pause_time_ms))
((leaderless_ms < 1800)) || report_setup_error "the election took $leaderless_ms ms, which is too close to the limit of 2 s"

poll_until 30 run_cli put --timeout 2s order/1 shipped || {
	run_cli promote --dry-run --site west
	report_failure "the standby has not taken over, after only $leaderless_ms ms without a control leader: $(get_standby_field .auto_failover)"
}
report_success "the standby has taken over, after $leaderless_ms ms without a control leader"
