#!/usr/bin/env bash
# In a site of six nodes and the default 64 shards, three disjoint links fail. Every group keeps a connected majority, so commits
# must continue. The result depends on the leaders, so the script tries six sets of links. With CONTROL=1, the first link of each stays intact.
source "$(dirname "$0")/../lib/common.sh" || exit 2

set_dropped_peers() { run_step send_http_request "$1" /debug/faults --fail --request PUT --header 'Content-Type: application/json' --data "{\"drop_to\": [$2], \"drop_from\": [$2]}"; }
commit_on_all_shards() { seq --format 'put key/%g value' 600 | run_cli txn --timeout 2s; }

run_step run_cli local up --memory 400MiB --primary-nodes 6 --standby-nodes 1 --lag-limit 3s --fault-controls
for links in "1-5 2-6 3-4" "1-5 4-6 2-3" "1-3 2-4 5-6" "1-3 4-6 2-5" "3-5 2-4 1-6" "1-3 2-6 4-5"; do
	wait_until run_cli status --check
	wait_until commit_on_all_shards
	sleep 2
	! is_control_run || links=${links#* }
	for link in $links; do
		set_dropped_peers "${link%-*}" "${link#*-}"
		sleep 2
	done
	sleep 4
	poll_until 20 commit_on_all_shards || {
		error=$(get_last_line)
		run_cli status | head -n 18
		! run_cli put single-key value --timeout 3s 2>&1 || echo "a single put still succeeds"
		report_failure "with the links $links cut, no commit on all shards has succeeded for 20 s: $error"
	}
	echo "commits continue with the links $links cut"
	for link in $links; do set_dropped_peers "${link%-*}" ""; done
done
report_success "commits continue"
