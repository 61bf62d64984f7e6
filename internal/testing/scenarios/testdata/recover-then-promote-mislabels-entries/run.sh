#!/usr/bin/env bash
# While the link is cut, `node recover` must refuse to export commits, because the standby may yet be promoted at any cut. It is, and the old primary rejoins.
# CONTROL=1 keeps the surviving node current.
source "$(dirname "$0")/../lib/common.sh" || exit 2

get_timeline() { run_cli status | awk -v header="$1:" '/^Site/ { site = $2 } site == header && $1 == "Timeline" { print $2 }'; }

run_step run_cli local up --memory 512MiB --shards 8 --primary-nodes 4
wait_until run_cli status --check
original_timeline=$(get_timeline east)
run_step run_cli put marker value
wait_until has_value marker value --standby
run_step run_cli local link --cut
sleep 0.5
is_control_run || run_step run_cli local kill 3
for index in $(seq 16); do run_step run_cli put "order/$index" accepted; done
run_step run_cli local wipe 1 2
is_control_run || run_step run_cli local restart 3
run_cli node recover --lost 1,2 --force --allow-unreported-loss >"$directory/step.log" 2>&1
grep --quiet 'has not reported its cut.*promote --force' "$directory/step.log" || report_failure "node recover does not refuse without the standby: $(get_last_line)"
run_step run_cli promote --force --site west
promoted_timeline=$(get_timeline west)
run_step run_cli local link --heal
run_step run_cli node recover --lost 1,2 --force
run_step run_cli local restart 1 2
run_step run_cli rejoin --site east
run_cli reconcile export >"$directory/entries.jsonl"
[ -s "$directory/entries.jsonl" ] || report_setup_error "the reconciliation log is empty"
wrong_count=$(jq --slurp --arg timeline "$promoted_timeline" 'map(select(.timeline == $timeline)) | length' "$directory/entries.jsonl")
changed_count=$(jq --slurp 'map(select(.mutations[0].changed_since_fork)) | length' "$directory/entries.jsonl")
[ "$wrong_count" = 0 ] || record_failure "$wrong_count entries name the timeline that the promotion started"
[ "$changed_count" = 0 ] || record_failure "$changed_count entries have changed_since_fork for a key that no client has written since"
apply_pending_entries --include-inserts >"$directory/step.log" 2>&1 || record_failure "reconcile apply --all fails: $(get_last_line)"
report_result "the entries name their own timeline, and are applied"
