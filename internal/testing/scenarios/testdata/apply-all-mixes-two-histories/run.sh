#!/usr/bin/env bash
# The standby has received a booking above its cut when the primary is restored from copies. The restored primary books the
# same berth again. The repair exports both, and `apply --all` must not apply both. CONTROL=1 leaves out the first booking.
source "$(dirname "$0")/../lib/common.sh" || exit 2
has_lost_history() { run_cli status | grep 'the primary has lost commits'; }

run_step run_cli local up --memory 256MiB --shards 2 --fault-controls
run_step run_cli put order/1 open
for index in {1..6}; do run_step run_cli txn "put berth/{$index} free" "put bookings/{$index} 0"; done
run_step run_cli verify
run_step run_cli local kill east
for node in 1 2 3; do run_step cp -a "$cluster/data/node-$node" "$directory/copy-$node"; done
run_step run_cli local restart east
wait_until run_cli put order/1 cancelled
wait_until has_value order/1 cancelled --standby
# One slow shard holds the cut back. Under load, the standby always has commits above its cut.
for node in {1..6}; do run_step send_http_request $node /debug/faults --request PUT --data '{"stream_bytes_per_second": {"1": 0}}'; done
sleep 0.5
is_control_run || for index in {1..6}; do run_step run_cli txn "if-value berth/{$index} free" "put berth/{$index} first" "add bookings/{$index} 1"; done
sleep 0.5
run_step run_cli local link --cut
run_step run_cli local wipe east
for node in {4..6}; do run_step send_http_request $node /debug/faults --request PUT --data '{}'; done
for node in 1 2 3; do rm -rf "$cluster/data/node-$node" && run_step cp -a "$directory/copy-$node" "$cluster/data/node-$node"; done
run_step run_cli local restart east
run_step run_cli standby suspend --allow-unreported-loss
for index in {1..6}; do wait_until run_cli txn "if-value berth/{$index} free" "put berth/{$index} second" "add bookings/{$index} 1"; done
run_step run_cli local link --heal
wait_until has_lost_history
run_step run_cli promote --force
run_step run_cli rejoin --site east
run_cli reconcile export | jq --compact-output '{timeline, commit_timestamp, mutations: [.mutations[].key]}'
apply_pending_entries --include-inserts 2>&1 | tail -n 4 | cut -c1-300
double_count=$(run_cli export --prefix bookings/ | grep --count '"2"')
((double_count == 0)) || report_failure "$double_count berths are booked twice, although each booking required that berth to be free"
report_success "no berth is booked twice"
