#!/usr/bin/env bash
# Node 3 is paused, and receives nothing from its peers, during a forced promotion over a working link. After the new primary's first commit,
# it must refuse a request at an earlier read point. It needs nft, ss and CAP_NET_ADMIN. CONTROL=1 lets node 3 learn of the fence.
source "$(dirname "$0")/../lib/common.sh" || exit 2
table=plimsoll_fence_$$
clean_up_extra() { nft delete table inet "$table" 2>/dev/null; }
begin_transaction() { send_http_request 3 /v1/KeyValue/Begin --fail-with-body --data "$1"; }

run_step run_cli local up --memory 256MiB --shards 2
run_step run_cli put order/1 accepted
wait_until run_cli status --check
wait_until begin_transaction '{}'
request=$(jq --compact-output '{read_point}' "$directory/step.log")
run_step begin_transaction "$request"
if ! is_control_run; then
	peer_port=$(get_address 3 peer_address | cut -d : -f 2)
	# Replies also arrive on the connections that the node has opened.
	ports=$(ss --tcp --numeric --processes | awk -v process="pid=$(run_cli local list --output json | jq '.nodes[] | select(.id == 3) | .pid')," \
		'index($0, process) { sub(/.*:/, "", $4); print $4 }' | grep -vx "$(get_address 3 http_address | cut -d : -f 2)" | sort -u | paste -s -d ,)
	run_step run_cli local pause 3
	run_step nft "table inet $table { chain input { type filter hook input priority 0; tcp dport { $peer_port, $ports } drop; }; }"
fi
run_step run_cli_in_site west promote --force --allow-fewer-replicas --site west
wait_until send_http_request 4 /v1/keys/order/1 --fail --request PUT --data-binary cancelled
begin_transaction "$request" >"$directory/answer" 2>&1 &
request_pid=$!
sleep 0.2
is_control_run || run_step run_cli local resume 3
! wait "$request_pid" || report_failure "the replaced primary has answered a request at an earlier read point: $(cat "$directory/answer")"
run_step grep --only-matching --extended-regexp 'UNAVAILABLE|WRONG_SITE' "$directory/answer"
report_success "the replaced primary has refused the request with $(get_last_line)"
