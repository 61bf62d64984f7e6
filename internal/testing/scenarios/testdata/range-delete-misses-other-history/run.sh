#!/usr/bin/env bash
# The standby has received inserts above its cut. The primary starts with --restored from an older copy and continues by the operator's override. A client
# deletes the inserts' prefix there. West is promoted, and east rejoins. `apply --all --include-inserts` must not leave the rows live without a review.
# CONTROL=1 deletes the keys by name.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/disk_snapshots.sh" || exit 2
set_west_faults() { run_step send_http_request 2 /debug/faults --fail --request PUT --data "$1"; }

run_step run_cli local up --shards 2 --memory 256MiB --primary-nodes 1 --standby-nodes 1 --fault-controls
# A pending entry makes the deployment record deletions.
fail_over_and_rejoin 'put other value'
run_step run_switchover --site west
run_step run_cli local kill east
save_disks 1
run_step run_cli local restart east
wait_until run_cli put marker first
wait_until has_value marker first --standby
set_west_faults '{"stream_bytes_per_second": {"1": 0}}'
sleep 1
for index in {1..6}; do wait_until run_cli put shipment/7/event-$index departed; done
sleep 0.5
run_step run_cli local link --cut
run_step run_cli local kill east
revert_disks 1
"$binary" --dir "$cluster" start --node 1 --restored >"$directory/restored.log" 2>&1 &
background_pid=$!
wait_until run_cli_on_node 1 status
run_step run_cli_on_node 1 standby suspend --allow-unreported-loss
if is_control_run; then wait_until run_cli delete shipment/7/event-{1..6}; else wait_until run_cli txn 'delete-prefix shipment/7/'; fi
kill -KILL "$background_pid"; wait "$background_pid" 2>/dev/null; background_pid=
run_step run_cli promote --force --allow-unreported-loss --site west
set_west_faults '{}'
run_step run_cli local link --heal
cli_timeout_seconds=10 run_cli local restart east
run_step run_cli rejoin --site east
# The search for range deletes must not depend on the entry of the earlier fork.
wait_until run_cli reconcile dismiss "$(run_cli reconcile list | awk '/put other/ { print $1 }')"
run_cli reconcile list
apply_pending_entries --include-inserts 2>&1 | cut -c1-300
run_step run_cli export --prefix shipment/7/
live_count=$(grep --count event "$directory/step.log")
((live_count == 0 || $(get_pending_count) > 0)) || report_failure "$live_count lost inserts are live after apply --all --include-inserts, although a later lost commit deletes their prefix"
report_success "the prefix is empty, or an entry needs a review"
