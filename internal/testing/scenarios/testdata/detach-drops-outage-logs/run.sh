#!/usr/bin/env bash
# A standby node is down, so the survivors confirm its shards' commits from their outage logs. The primary is lost, and the standby is detached
# with all three disks. CONTROL=1 leaves the node running.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

run_step run_cli local up --shards 6 --memory 256MiB
"$binary" --dir "$cluster" watch >"$directory/watch.log" 2>&1 &
background_pid=$!
wait_until is_delivered marker/1
is_control_run || run_step run_cli local kill 6
for index in {1..30}; do run_step run_cli put "order/$index" accepted; done
# The feed delivers only commits that the standby has confirmed.
wait_until is_delivered marker/2
sleep 1
run_step run_cli local wipe east
detach_site west --allow-unreported-loss --allow-confirmed-loss --allow-fewer-replicas
wait_until count_detached_rows order/
live_count=$(get_last_line)
entry_count=$(run_detached_cli reconcile export | grep --count '"order/')
((live_count + entry_count == 30)) ||
	report_failure "of 30 confirmed commits, $live_count are live and $entry_count have an entry: $(jq --compact-output '{writable, warnings: .plan.warnings}' "$directory/detach.json")"
report_success "every confirmed commit is live or has an entry"
