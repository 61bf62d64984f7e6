#!/usr/bin/env bash
# The link fails and the standby is suspended. The continuous backup stores a commit, is down until the feed has expired, and takes a new base.
# A promotion then loses that commit, and the backup runs again. `restore --to` names a time after the commit, in the first period.
# CONTROL=1 leaves out the backup's outage.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source internal/testing/scenarios/testdata/lib/lost_backup_commit.sh || exit 2
is_token_expired() { run_cli watch --endpoints "$(get_address 1 client_address)" --resume "$token" --prefix none --until 0s 2>&1 | grep -q 'older than the change history'; }
has_period_count() { [ "$(run_cli restore "$location" --list | wc -l)" = "$1" ]; }

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
run_step run_cli local down
run_step sed -i 's/^log_retention = .*/log_retention = "1MiB"/' "$cluster/plimsoll.toml"
run_step run_cli local up
run_step run_cli put order/1 accepted
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby

run_step run_cli standby suspend
run_step run_cli local link --cut
run_step run_cli put order/2 lost
wait_for_backup
restore_time=$covered_time period_count=1
if ! is_control_run; then
	stop_backup
	token=$(run_cli watch --snapshot --until 0s | tail -n 1 | jq --raw-output .token)
	head -c 4000000 /dev/urandom >"$directory/value"
	for round in $(seq 150); do
		run_step run_cli put "document/$((round % 20))" --file "$directory/value"
		((round < 60 || round % 10)) || ! is_token_expired || break
	done
	run_step is_token_expired
	start_backup
	poll_until 90 has_period_count $((++period_count)) || report_setup_error "the backup has no base after its outage"
fi
stop_backup
run_step run_cli local kill east
wait_until run_cli promote --force
run_step run_cli scan order/
! grep --quiet order/2 "$directory/step.log" || report_setup_error "the promotion has kept order/2"
start_backup
start_seconds=$SECONDS
poll_until 300 has_period_count $((++period_count)) || report_setup_error "the backup has no base after the promotion"
echo "the new base took $((SECONDS - start_seconds)) s"
stop_backup

delete_cluster
run_step run_cli local up --shards 2 --memory 512MiB --primary-nodes 1 --no-standby
run_cli restore "$location" --to "$restore_time" >"$directory/restore.log" 2>&1
cat "$directory/restore.log"
! grep --quiet --extended-regexp 'lost|promotion' "$directory/restore.log" || report_success "restore named the lost commits"
wait_until has_value order/1 accepted
! has_value order/2 lost || report_failure "restore loaded a commit that a promotion had lost, and did not say so: $(tail -n 1 "$directory/restore.log")"
report_success "restore loaded no lost commit"
