#!/usr/bin/env bash
# A rollback of both sites' disks loses a commit that a feed consumer has received. A forced promotion then forks between that commit
# and the consumer's token. The error must not name a fork above the lost commit. CONTROL=1 leaves out the promotion.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
commit_statement() { run_cli txn --output json "$1" | jq --raw-output --exit-status .commit_timestamp; }
has_passed_timestamp() { [ "$(commit_statement "put replication-marker $1")" -gt "$1" ]; }

build_probe
run_step run_cli local up --shards 1 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
kill_sites
save_disks 1 2
start_sites
run_step commit_statement 'put invoice/1 lost'
lost_timestamp=$(get_last_line)
# Each restart skips the reserved epochs, so the token is far above the later fork. Running for longer has the same effect.
for _ in 1 2 3; do
	kill_sites
	start_sites
done
token=$(run_cli watch --snapshot --until 0s | tail -n 1 | jq --raw-output .token)

kill_sites
revert_disks 1 2
start_sites
run_step run_cli put invoice/2 kept
poll_until 60 has_passed_timestamp "$lost_timestamp" || report_setup_error "the primary has not reached timestamp $lost_timestamp"
wait_until has_value replication-marker "$lost_timestamp" --standby
if ! is_control_run; then
	run_step run_cli local kill east
	run_step run_cli promote --force
fi
wait_until has_value invoice/2 kept
! has_value invoice/1 lost || report_setup_error "the rollback has kept invoice/1"
run_step "$directory/probe" "$(get_address 2 client_address)" "$token"
cat "$directory/step.log"
fork=$(get_last_line)
((fork < lost_timestamp)) || report_failure "the feed reports timestamp $fork as the last one kept, but the commit at $lost_timestamp is lost"
report_success "Error.Fork is $fork, below the lost commit at $lost_timestamp"
