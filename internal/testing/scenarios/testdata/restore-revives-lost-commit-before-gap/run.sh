#!/usr/bin/env bash
# The link fails and the standby is suspended. The continuous backup stores a commit, is down until the feed has expired, and takes a new base.
# A promotion then loses that commit, and the backup runs again. `restore --to` names a time after the commit, in the first period.
# CONTROL=1 leaves out the backup's outage.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source internal/testing/scenarios/testdata/lib/lost_backup_commit.sh || exit 2
source internal/testing/scenarios/testdata/lib/backup_gap.sh || exit 2

lose_commit_before_gap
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
