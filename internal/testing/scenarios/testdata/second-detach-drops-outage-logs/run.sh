#!/usr/bin/env bash
# A standby node is down, so outage logs confirm its shards' commits. The primary is lost, and the standby is
# detached in the runbook's two steps: read-only first, and then with --allow-unreported-loss. CONTROL=1 starts the nodes in between.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

run_step run_cli local up --shards 6 --memory 256MiB
"$binary" --dir "$cluster" watch >"$directory/watch.log" 2>&1 &
background_pid=$!
wait_until is_delivered marker/1
run_step run_cli local kill 6
for index in {1..30}; do run_step run_cli put "order/$index" accepted; done
# The feed delivers only commits that the standby has confirmed.
wait_until is_delivered marker/2
sleep 1
run_step run_cli local wipe east
run_step run_cli local kill west
run_cli site detach west "$detached" --force --allow-confirmed-loss --allow-fewer-replicas || report_setup_error "the first detachment fails"
# This refusal names the second step.
run_cli site detach west "$detached" --force --allow-fewer-replicas --allow-unreported-loss
if is_control_run; then
	start_detached_nodes 4 5 6
	wait_until count_detached_rows order/
	run_step run_detached_cli reconcile list
	sleep 3
	stop_detached_nodes
fi
first=$detached detached=$directory/second
"$binary" --dir "$first" site detach west "$detached" --force --allow-fewer-replicas --allow-unreported-loss || report_setup_error "the second detachment fails"
start_detached_nodes 4 5 6
wait_until count_detached_rows order/
live_count=$(get_last_line)
sleep 5
entry_count=$(run_detached_cli reconcile export | grep --count '"order/')
((live_count + entry_count == 30)) || report_failure "of 30 confirmed commits, $live_count are live and $entry_count have an entry"
report_success "of 30 confirmed commits, $live_count are live and $entry_count have an entry"
