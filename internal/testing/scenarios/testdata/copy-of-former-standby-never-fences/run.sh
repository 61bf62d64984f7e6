#!/usr/bin/env bash
# A node of a one-replica primary is restored from a copy that precedes the switchover. The site must fence itself, and the
# loss window of the following promotion must contain the lost commit. CONTROL=1 takes the copy after the switchover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
copy_node() {
	run_step run_cli local kill 4
	save_disks 4
	run_step run_cli local restart 4
	wait_until run_cli verify
	wait_until run_cli status --check
}
run_step run_cli local up --shards 4 --memory 384MiB
run_step run_cli put marker first
run_step run_cli verify
is_control_run || copy_node
wait_until run_cli switchover --site east --allow-fewer-replicas
! is_control_run || copy_node
# Finds a key of node 4.
get_commit_count() { run_cli status --output json | jq -r '.sites[].nodes[] | select(.id == 4) | .commit_count'; }
for index in $(seq 20); do
	key=order/$index
	sleep 1.2; previous_count=$(get_commit_count)
	run_step run_cli put "$key" replicated
	sleep 1.2; [ "$(get_commit_count)" = "$previous_count" ] || break
done
run_step run_cli verify
run_step run_cli local link --cut
run_step run_cli put "$key" acknowledged
run_step run_cli local kill 4
run_step mv "$cluster/data/node-4" "$directory/replaced"
run_step cp -a "$directory/saved-node-4" "$cluster/data/node-4"
# A restart of the receivers discards what the link emulator has buffered.
run_step run_cli local kill east
run_step run_cli local link --heal
run_step run_cli local restart 4 east
is_west_fenced() { run_cli status | grep 'Site west: fenced'; }
poll_until 20 is_west_fenced || report_failure "west has lost history, and has not fenced itself"
wait_until run_cli promote --force --site east --output json
promotion=$(get_last_line)
wait_until run_cli rejoin --site west
value=$(run_cli get "$key")
[ "$value" != acknowledged ] || report_setup_error "the commit has survived"
[ "$(jq -r .loss_window.bound <<<"$promotion")" != EMPTY ] || report_failure "promote reports an empty loss window, and the acknowledged put of $key is lost"
wait_until run_cli verify
report_success "west has fenced itself and rejoined, and the loss window is not empty"
