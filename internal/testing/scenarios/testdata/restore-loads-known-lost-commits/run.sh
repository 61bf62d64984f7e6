#!/usr/bin/env bash
# A promotion loses a commit that the continuous backup has stored. One part of a restore runs before the backup has recorded
# the loss, and the restore is resumed afterwards. CONTROL=1 restores a time before that commit.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
target=$directory/target
clean_up_extra() { cluster=$target delete_cluster; }
run_target_cli() { cluster=$target run_cli "$@"; }
run_restore() { run_target_cli restore "$location" --to "$restore_time" "$@"; }
names_flag() { "$@" 2>&1 | grep -e --include-lost-commits; }

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
run_step run_target_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 512MiB
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
restore_time=$covered_time
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
lose_stored_commit order/1
is_control_run || restore_time=$covered_time
run_step run_restore --part 1/2
wait_for_new_base
stop_backup

if is_control_run; then
	check_step "restore --dry-run refused a state without lost commits" run_restore --dry-run
	check_step "restore refused a state without lost commits" run_restore
	report_success "the state before the lost commit was restored"
fi
names_flag run_cli restore "$location" --list || record_failure "restore --list does not mark the lost commits"
names_flag run_restore --dry-run || record_failure "restore --dry-run accepted a state with lost commits"
names_flag run_restore || record_failure "the resumed restore loaded lost commits"
[ -z "$failures" ] || report_failure "$failures"
check_step "restore --dry-run --include-lost-commits failed" run_restore --dry-run --include-lost-commits
check_step "restore --include-lost-commits failed" run_restore --include-lost-commits
check_step "restore --include-lost-commits omitted order/1" run_target_cli get order/1
report_success "the lost commit needed --include-lost-commits"
