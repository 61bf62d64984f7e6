#!/usr/bin/env bash
# The primary is killed during cross-shard commits, and one survivor is detached, which then waits for more replicas.
# `reconcile export` must write one entry per lost transaction. CONTROL=1 passes --allow-fewer-replicas.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

mutations=$(for key in {1..12}; do jq --null-input --arg key "order/$key" '{kind: "ADD", key: ($key | @base64), amount: 1}'; done | jq --slurp --compact-output '{mutations: .}')
# Whether a decision has reached only some shards depends on the moment of the kill.
for _ in 1 2 3; do
	run_step run_cli local up --shards 6 --memory 256MiB --no-standby
	yes "url = http://$(get_address 1 http_address)/v1/KeyValue/Commit" | head -n 50000 >"$directory/urls"
	curl --silent --noproxy '*' --parallel --parallel-max 32 --data "$mutations" --config "$directory/urls" >/dev/null 2>&1 &
	background_pid=$!
	sleep 2
	run_step run_cli local kill east
	kill "$background_pid"
	if is_control_run; then detach_site east --lost 2,3 --allow-unreported-loss --allow-fewer-replicas; else detach_site east --lost 2,3 --allow-unreported-loss; fi
	wait_until count_detached_rows order/
	sleep 3
	run_step run_detached_cli reconcile list
	summary=$(get_last_line)
	run_detached_cli reconcile export >"$directory/entries.jsonl" 2>"$directory/step.log" || report_setup_error "reconcile export fails"
	jq --compact-output '{transaction_id, complete, outcome_unknown, missing_shards}' "$directory/entries.jsonl" | sort | head -n 4
	repeated_count=$(jq --raw-output .transaction_id "$directory/entries.jsonl" | sort | uniq --repeated | wc --lines)
	((repeated_count == 0)) || report_failure "$repeated_count transactions have several entries in reconcile export. $summary"
	stop_detached_nodes
	delete_cluster
	rm -rf "$detached" "$cluster"
done
report_success "each transaction has one entry"
