#!/usr/bin/env bash
# `node remove` of a stopped standby node with an intact disk succeeds without --force. The primary loses its majority at once.
# The removed node then starts. `node recover` continues from an outdated survivor or, if it refuses, the standby is promoted.
# CONTROL=1 waits 7 s after the removal.
source "$(dirname "$0")/../lib/common.sh" || exit 2

count_rows() { { run_cli reconcile export; run_cli scan --limit 1000; } 2>/dev/null | grep -o 'row/[0-9]*' | sort -u | wc -l; }
has_all_rows() { [ "$(count_rows)" -ge 60 ]; }

run_step run_cli local up --shards 4 --memory 512MiB --standby-nodes 3
wait_until run_cli status --check
run_step run_cli local kill 1
sleep 2
for index in $(seq 60); do run_step send_http_request 2 "/v1/keys/row/$index" --fail --request PUT --data value; done
wait_until has_value row/60 value --standby
run_step run_cli local kill 4
sleep 6
run_step run_cli node remove 4
! is_control_run || sleep 7
run_step run_cli local wipe 2 3
run_step run_cli local restart 1 4
sleep 3
if ! run_cli node recover --lost 2,3 --force --allow-unreported-loss; then
	# A refill brings rows, from which the recovery cannot fetch commits.
	poll_until 20 run_cli promote --force --allow-fewer-replicas --site west || report_failure "the recovery was refused, and the standby cannot be promoted: $(get_last_line)"
fi
run_step run_cli local restart 2 3
poll_until 30 has_all_rows || report_failure "only $(count_rows) of the 60 acknowledged rows are live or have an entry"
report_success "all 60 rows are live or have an entry"
