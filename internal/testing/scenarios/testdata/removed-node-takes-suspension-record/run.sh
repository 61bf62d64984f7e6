#!/usr/bin/env bash
# Node 5 of a two-node standby dies and is removed. Later node 4, now the whole standby, is cut off, and node 5 boots with its old disk.
# `standby suspend` runs without any override. CONTROL=1 leaves node 5 stopped.
source "$(dirname "$0")/../lib/common.sh" || exit 2

is_limit_in_force() { run_cli status | grep 'Standby lag.*(limit'; }

run_step run_cli local up --memory 512MiB --shards 4 --standby-nodes 2 --fault-controls
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local kill 5
cli_timeout_seconds=90 run_step run_cli node remove 5
wait_until is_limit_in_force
sleep 2
run_step send_http_request 4 /debug/faults --fail --request PUT --data '{"drop_to":[5],"drop_from":[5]}'
run_step run_cli local link --cut
is_control_run || run_step run_cli local restart 5
# This exceeds the lag limit of 10 s.
sleep 14
# The endpoints stand for a command that cannot reach node 4. In the control it finds node 4 by discovery.
run_cli --endpoints "$(get_address 1 client_address),$(get_address 5 client_address)" standby suspend >"$directory/step.log" 2>&1 ||
	report_success "the suspension needs the override"
send_unix_ms=$(date +%s%3N)
run_step run_cli put order/1 accepted
run_step run_cli local kill east 5
run_step run_cli promote --force --allow-fewer-replicas --output json
promotion=$(grep '^{' "$directory/step.log")
[ "$(jq --raw-output .loss_window.bound <<<"$promotion")" != OPEN_ENDED ] || report_success "the window is open-ended"
run_step has_value replication-marker value
! has_value order/1 accepted 2>/dev/null || report_setup_error "the commit was not lost"
run_step jq --exit-status --raw-output .loss_window.end_unix_ms <<<"$promotion"
end_unix_ms=$(get_last_line)
[ "$send_unix_ms" -le "$end_unix_ms" ] || report_failure "without an override, a lost commit was sent $((send_unix_ms - end_unix_ms)) ms after the end of the reported window"
report_success "the lost commit is in the reported window"
