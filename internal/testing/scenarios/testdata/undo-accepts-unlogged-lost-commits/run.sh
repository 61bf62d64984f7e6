#!/usr/bin/env bash
# A mistake updates two rows, and a forced promotion loses the second commit, which the continuous backup has not logged.
# The operator undoes the window of both commits, and later runs `reconcile apply --all`. The undo must be refused, or the mistake stay reverted.
# With CONTROL=1, the standby receives both commits.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
put_row() { run_cli put --output json "$@" | jq --raw-output --exit-status .commit_timestamp; }

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 400MiB
run_step run_cli txn 'put shipment/1 booked' 'put shipment/2 booked'
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
run_step put_row shipment/1 mistake
first=$(get_last_line)
wait_until has_value shipment/1 mistake --standby
is_control_run || run_step run_cli local link --cut
run_step put_row shipment/2 mistake
last=$(get_last_line)
! is_control_run || wait_until has_value shipment/2 mistake --standby
run_step run_cli local kill east
run_step run_cli promote --force
run_step run_cli local link --heal
run_step run_cli local restart east
run_step run_cli rejoin --site east
wait_for_backup
run_cli undo "$location" --prefix shipment/ --from "$(date_timestamp "$location" "$first")" --to "$(date_timestamp "$location" "$last")" >"$directory/step.log" 2>&1 || report_success "$(get_last_line)"
summary=$(get_last_line)
run_step apply_pending_entries
has_value shipment/2 booked || report_failure "the undo of a window that ends at a lost commit succeeded ($summary), and apply --all then wrote the mistake"
report_success "$summary"
