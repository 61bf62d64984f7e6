#!/usr/bin/env bash
# A forced promotion over a working link loses commits, while node 3 of the old primary misses the fence. Once the new primary has called their
# outcome permanently unknown, Resolve on node 3 must not report one. MODE=pause pauses the node.
# MODE=slow delays what it receives by DELAY_MS. CONTROL=1 leaves out that fault.
source "$(dirname "$0")/../lib/common.sh" || exit 2
set_faults() { run_step send_http_request "$1" /debug/faults --fail --request PUT --data "$2"; }
resolve_commit() { send_http_request "$1" /v1/KeyValue/Resolve --data "{\"request\": $2}"; }
is_permanently_unknown() { resolve_commit 4 "$1" | jq --exit-status '.details[0].permanent'; }
mode=${MODE:-pause} requests=() process_ids=()
! is_control_run || mode=none

run_step run_cli local up --shards 3 --memory 256MiB --standby-replicas 3 --fault-controls
wait_until run_cli put order/0 accepted
wait_until run_cli status --check
sleep 3
for node in 4 5 6; do set_faults $node '{"stream_bytes_per_second": {"0": 0, "1": 0, "2": 0}}'; done
sleep 0.3
for index in 1 2 3 4 5 6; do
	run_step send_http_request 3 /v1/KeyValue/Begin --fail --data '{}'
	requests+=("$(jq --compact-output --arg key "$(printf order/$index | base64)" \
		'{transaction_id, read_point: (.read_point | {timeline, timestamp}), mutations: [{kind: "PUT", key: $key, value: "YQ=="}]}' "$directory/step.log")")
	run_step send_http_request 3 /v1/KeyValue/Commit --fail-with-body --data "${requests[-1]}"
done
case $mode in
slow) set_faults 3 "{\"receive_delay_ms\": ${DELAY_MS:-900}}" ;;
pause)
	run_step run_cli local pause 3
	;;
esac
run_cli_in_site west promote --force --site west >"$directory/promote.log" 2>&1 &
background_pid=$!
wait_until send_http_request 4 /v1/keys/order/0 --fail --request PUT --data-binary cancelled
wait_until is_permanently_unknown "${requests[0]}"
for round in 1 2 3 4 5 6 7 8; do
	for request in "${requests[@]}"; do
		resolve_commit 3 "$request" >>"$directory/answers" 2>&1 &
		process_ids+=($!)
	done
	sleep 0.15
	[ $mode$round != pause1 ] || run_step run_cli local resume 3
done
wait "${process_ids[@]}"
for request in "${requests[@]}"; do run_step is_permanently_unknown "$request"; done
count=$(grep --only-matching '"committed":true' "$directory/answers" | wc -l)
[ "$count" = 0 ] || report_failure "west calls the outcomes permanently unknown, and node 3 then reports a lost commit in $count of 48 answers"
report_success "node 3 reports no lost commit"
