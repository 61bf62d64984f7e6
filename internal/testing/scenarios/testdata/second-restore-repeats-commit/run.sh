#!/usr/bin/env bash
# The primary is restored twice from one copy, each time with `standby suspend`. Between the restores it commits an Add, which the standby gets.
# After the second restore, the client sends that request again, and resolves another one of that period.
# CONTROL=1 replaces the first restore with a restart.
source "$(dirname "$0")/../lib/common.sh" || exit 2

call_key_value() { send_http_request 1 "/v1/KeyValue/$1" --data "$2"; }
# build_add_request KEY
build_add_request() {
	call_key_value Begin '{}' | jq --compact-output --exit-status --arg key "$1" \
		'select(.transaction_id) | {transaction_id, read_point: {timeline: .read_point.timeline}, mutations: [{kind: "ADD", key: ($key | @base64), amount: 1}]}'
}
commit_request() { call_key_value Commit "$1" | jq --exit-status .commit_timestamp; }
restore_disks() {
	run_step rm -r "$cluster"/data/node-[123]
	run_step cp -a "$directory"/copy/node-[123] "$cluster/data"
}
start_without_standby() {
	run_step run_cli local link --cut
	run_step run_cli local restart east
	run_step run_cli standby suspend --allow-unreported-loss
	wait_until run_cli put start-marker value
}

run_step run_cli local up --shards 4 --memory 512MiB
wait_until run_cli put marker value
wait_until has_value marker value --standby
run_step run_cli local kill east
run_step mkdir "$directory/copy"
run_step cp -a "$cluster"/data/node-[123] "$directory/copy"
# This restore loses nothing, so the standby follows it.
is_control_run || restore_disks
start_without_standby
run_step run_cli local link --heal
wait_until has_value start-marker value --standby
run_step run_cli standby resume
wait_until run_cli status --check

repeated_request=$(build_add_request account/1) && resolved_request=$(build_add_request account/2) || report_setup_error "Begin failed"
run_step commit_request "$repeated_request"
run_step commit_request "$resolved_request"
last_timestamp=$(get_last_line | tr -d '"')
run_step run_cli put second-marker value
wait_until has_value second-marker value --standby

run_step run_cli local kill east
restore_disks
start_without_standby
has_passed_lost_commits() { [ "$(call_key_value Begin '{}' | jq --raw-output .read_point.timestamp)" -gt "$last_timestamp" ]; }
if ! poll_until 15 has_passed_lost_commits; then
	# The lost history had an election, which skips epochs. So does a restart.
	start_without_standby
	wait_until has_passed_lost_commits
fi
commit_response=$(call_key_value Commit "$repeated_request" | jq --compact-output .)
resolve_response=$(call_key_value Resolve "{\"request\":$resolved_request}" | jq --compact-output .)
echo "Commit: $commit_response"
echo "Resolve: $resolve_response"

run_step run_cli local link --heal
has_diverged() { run_cli status --output json | grep diverged_history; }
wait_until has_diverged
run_step run_cli promote --force --site west --allow-fewer-replicas
run_step run_cli rejoin --site east
run_step run_cli get account/1
run_step run_cli get account/2
run_step run_cli reconcile export
! grep '"account/1"' "$directory/step.log" || record_failure "the repeated Add committed again, so it is live and has a reconciliation entry"
[[ $resolve_response = *OUTCOME_UNKNOWN* ]] || record_failure "Resolve answered $resolve_response for an acknowledged commit that is live"
report_result "both requests got an unknown outcome, and no Add has an entry"
