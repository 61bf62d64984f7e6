#!/usr/bin/env bash
# `standby suspend` runs on a primary that is cut off, which then commits and fails. The standby is promoted.
# CONTROL=1 suspends the standby before the link fails.
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 512MiB --shards 4 --standby-nodes 1
! is_control_run || run_step run_cli standby suspend
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local link --cut
# This exceeds the lag limit of 10 s.
sleep 15
run_step run_cli standby suspend
send_unix_ms=$(date +%s%3N)
run_step run_cli put order/1 accepted
run_step run_cli local kill east
! run_cli promote --force --allow-fewer-replicas >"$directory/step.log" 2>&1 || report_failure "the promotion succeeded without the override"
run_step run_cli promote --force --allow-unreported-loss --allow-fewer-replicas --output json
promotion=$(grep '^{' "$directory/step.log")
[ "$(jq --raw-output .loss_window.bound <<<"$promotion")" != OPEN_ENDED ] || report_success "the window is open-ended"
run_step jq --exit-status --raw-output .loss_window.end_unix_ms <<<"$promotion"
end_unix_ms=$(get_last_line)
[ "$send_unix_ms" -le "$end_unix_ms" ] || report_failure "a lost commit was sent $((send_unix_ms - end_unix_ms)) ms after the end of the reported window"
report_success "the lost commit is in the reported window"
