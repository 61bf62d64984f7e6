#!/usr/bin/env bash
# Two of the primary's three nodes are lost during transfers, and the standby is down. The survivor is detached, first without the override.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

transfer() { run_cli txn --timeout 2s "add account/$((RANDOM % 8)) -1" "add account/$((8 + RANDOM % 8)) 1"; }
run_step run_cli local up --shards 4 --memory 512MiB
seq --format 'put order/%g accepted' 64 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
request=$(send_http_request 1 /v1/KeyValue/Begin --data '{}' |
	jq --compact-output '{transaction_id, mutations: [{kind: "ADD", key: ("counter" | @base64), amount: 1}]}')
run_step send_http_request 1 /v1/KeyValue/Commit --data "$request"
for _ in {1..2000}; do transfer; done >/dev/null 2>&1 &
background_pid=$!
sleep 3
run_step run_cli local kill east west
{ kill "$background_pid"; wait "$background_pid"; } 2>/dev/null
background_pid=

detach_site east --lost 2,3
poll_until 60 count_detached_rows order/ && [ "$(get_last_line)" = 64 ] || report_failure "the survivor exports $(get_last_line) of 64 rows"
require_read_only "may still accept writes"
check_step "the read-only deployment has no backup" run_detached_cli backup "$directory/backup"

stop_detached_nodes
check_step "the second detachment fails" run_detached_cli site detach east "$directory/writable" --force --allow-unreported-loss --allow-fewer-replicas --lost 2,3
detached=$directory/writable
start_detached_nodes 1
poll_until 60 run_detached_cli put marker value || report_failure "the override has not made the deployment writable: $(get_last_line)"
total=$(run_detached_cli export --prefix account/ 2>/dev/null | jq --slurp 'map(.value | tonumber) | select(length > 1) | add')
[ "$total" = 0 ] || report_failure "the accounts add up to '$total', expected 0"
response=$(send_http_request 1 /v1/KeyValue/Commit --data "$request")
jq --exit-status '.details[0].permanent' <<<"$response" >/dev/null || report_failure "a request of the old deployment got $response"
[ "$(run_detached_cli get counter)" = 1 ] || report_failure "the repeated Add has not taken effect exactly once"
[ "$(run_detached_cli audit | grep --count 'site detach')" = 2 ] || report_failure "the audit log lacks a detachment"
report_success "the survivor's data is exported, and writable with the override"
