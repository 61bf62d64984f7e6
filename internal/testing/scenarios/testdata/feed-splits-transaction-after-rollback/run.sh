#!/usr/bin/env bash
# Nodes 1 to 3 of four are reverted in place to before a transaction that the standby has confirmed. Node 4 remembers that cut.
# Until the sites meet, a feed must deliver the transaction whole or not at all. CONTROL=1 restarts the nodes on their own disks.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2

run_step run_cli local up --memory 512MiB --shards 4 --primary-nodes 4 --standby-nodes 1
run_step run_cli put marker first
wait_until has_value marker first --standby
sleep 3
run_step run_cli watch --snapshot --until 0s
token=$(jq -r 'select(.token) | .token' "$directory/step.log" 2>/dev/null | tail -n 1)
[ -n "$token" ] || report_setup_error "watch printed no token"
run_step run_cli local pause 1 2 3
save_disks 1 2 3
run_step run_cli local resume 1 2 3
wait_until run_cli status --check
sleep 3
statements=()
for index in $(seq 20); do statements+=("put row/$index value"); done
run_step run_cli txn "${statements[@]}"
wait_until has_value row/1 value --standby
sleep 1

run_step run_cli local link --cut
run_step run_cli local kill 1 2 3
is_control_run || revert_disks 1 2 3
run_cli local restart 1 2 3 >/dev/null 2>&1
sleep 3

# The client may also pick the standby, which has the whole transaction. So the script repeats the request.
for _ in $(seq 8); do
	timeout 3 "$binary" --endpoints "$(get_address 4 client_address)" watch --prefix row/ --resume "$token" >"$directory/feed.jsonl" 2>"$directory/feed.log"
	row_count=$(jq -s '[.[] | select(.type == "transaction") | .mutations[]] | length' "$directory/feed.jsonl")
	[ "$row_count" = 0 ] || [ "$row_count" = 20 ] || report_failure "the feed has delivered $row_count of the transaction's 20 mutations, without an error"
done
report_success "the feed has delivered $row_count of 20 mutations"
