#!/usr/bin/env bash
# All nodes run the new binary at deployment version 4. The primary is reverted unnoticed, and books berths that only the standby has as booked. After a failover,
# a failback before the merge, and the rejoin, the upgrade is finalized. `apply --all` must not apply both bookings. CONTROL=1 finalizes before the revert.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/disk_snapshots.sh" || exit 2
source "$(dirname "$0")/../lib/upgrade.sh" || exit 2
set_west_faults() { run_step send_http_request 2 /debug/faults --fail --request PUT --data "$1"; }
book_berths() { for index in {1..6}; do wait_until run_cli txn "if-value berth/{$index} free" "put berth/{$index} $1" "add bookings/{$index} 1"; done; }

finalize_upgrade() { run_step run_cli upgrade finalize; sleep 2; }
run_step run_previous_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1 --witness --fault-controls
run_step run_cli local restart east west witness
wait_until run_cli put marker first
! is_control_run || finalize_upgrade
for index in {1..6}; do run_step run_cli txn "put berth/{$index} free" "put bookings/{$index} 0"; done
wait_until run_cli verify
wait_until is_witness_voting east
sleep 2
run_step run_cli standby suspend --node 2
set_west_faults '{"stream_bytes_per_second": {"1": 0}}'
sleep 1
run_step run_cli put marker value
run_step write_node_list
east_pid=$(jq '.nodes[] | select(.id == 1) | .pid' "$directory/nodes.json")
witness_ports=$(run_cli status | awk -F'[:,]' '/^  Witness/ { print $2 }' | paste -s -d ,)
# A reset leaves no buffered report that would inform the witness later.
run_step nft "add table inet witness; add chain inet witness input { type filter hook input priority 0; }; add rule inet witness input tcp dport { $witness_ports } reject with tcp reset"
sleep 0.15
kill -STOP "$east_pid"
save_disks 1
kill -CONT "$east_pid"
book_berths first
sleep 0.5
run_step run_cli local link --cut
run_step run_cli local kill east
revert_disks 1
sleep 3
run_step run_cli local link --cut --between west,witness
run_step nft delete table inet witness
cli_timeout_seconds=10 run_cli local restart east
# These rows precede the second bookings, and delay their merge.
for index in {1..6}; do
	head -c 1500000 /dev/urandom | base64 -w 20000 | awk -v tag=$index '{ printf "{\"key\":\"{%d}/document/%07d\",\"value\":\"%s\"}\n", tag, NR, $0 }'
done >"$directory/rows.jsonl"
poll_until 15 run_cli put --timeout 3s marker second || report_setup_error "the reverted primary serves no write"
run_step run_cli import --without-standby "$directory/rows.jsonl"
book_berths second
run_step run_cli local link --heal --between east,west,witness
wait_until has_status_text 'the primary has lost commits'
if poll_until 10 is_witness_voting west; then
	run_step run_cli promote --force --site west
else
	# Slow first bookings let the sites disenroll the silent witness. Only a stopped east can then be replaced.
	grep --quiet 'is_enrolled=false' <(grep 'record changed' "$cluster/logs/witness.log" | tail -n 1) || report_setup_error "the enrolled witness does not vote"
	run_step run_cli local kill east
	run_step run_cli promote --force --allow-unreported-loss --site west
	run_step run_cli local restart east
fi
set_west_faults '{}'
run_step run_cli local link --bandwidth 400KB --from east
cli_timeout_seconds=5 run_cli rejoin --site east
run_step has_status_text 'batches of lost commits'
run_step run_cli local kill west
run_step run_cli promote --force --allow-unreported-loss --site east
run_step run_cli local link --reset
run_step run_cli local restart west
run_step run_cli rejoin --site west
run_step run_cli reconcile list
is_control_run || finalize_upgrade
apply_pending_entries 2>&1 | grep -v 'keys that it does not write' | cut -c1-300
double_count=$(run_cli export --prefix bookings/ | grep --count '"2"')
((double_count == 0)) || report_failure "$double_count berths are booked twice, although each booking required that berth to be free"
report_success "no berth is booked twice"
