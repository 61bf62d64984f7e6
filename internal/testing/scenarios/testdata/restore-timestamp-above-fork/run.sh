#!/usr/bin/env bash
# A forced promotion loses one commit, which the continuous backup has not logged, so its log has no gap.
# The operator restores to the timestamp of that commit, as `reconcile list` and `put` print it.
# With CONTROL=1, the standby receives the commit before the promotion.
source "$(dirname "$0")/../lib/common.sh" || exit 2
location=$directory/backup target=$directory/target
clean_up_extra() { cluster=$target delete_cluster; }
put_row() { run_cli put --output json "$@" | jq --raw-output --exit-status .commit_timestamp; }
is_timestamp_covered() { run_cli restore "$location" --dry-run --to "$(date_timestamp "$location" "$1")"; }

run_step run_cli local up --shards 4 --memory 400MiB
run_step put_row shipment/1 booked
"$binary" --dir "$cluster" backup --continuous "$location" --segment-interval 1s 2>"$directory/backup.log" &
background_pid=$!
wait_until run_cli restore "$location" --list
is_control_run || run_step run_cli local link --cut
run_step put_row shipment/1 shipped
timestamp=$(get_last_line)
! is_control_run || wait_until has_value shipment/1 shipped --standby
run_step run_cli local kill east
run_step run_cli promote --force --allow-fewer-replicas
run_step put_row shipment/2 booked
wait_until is_timestamp_covered "$(get_last_line)"

cluster=$target
run_step run_cli local up --shards 4 --memory 400MiB --primary-nodes 1 --no-standby
run_cli restore "$location" --to "$(date_timestamp "$location" "$timestamp")" >"$directory/step.log" 2>&1
exit_code=$? summary=$(get_last_line) value=$(run_cli get shipment/1 2>&1)
cluster=$directory/cluster
[ "$exit_code" -ne 0 ] || [ "$value" = shipped ] || report_failure "commit $timestamp wrote \"shipped\", but the restored row is \"$value\": $summary"
report_success "$summary"
