#!/usr/bin/env bash
# A forced failover loses two transactions at both size limits, which `reconcile apply` must replicate to three nodes.
# The first is on one shard, and the second on that shard except for a few keys. CONTROL=1 loses transactions of 20,000 keys.
source "$(dirname "$0")/../lib/common.sh" || exit 2
key_count=100000 cli_timeout_seconds=180
! is_control_run || key_count=20000

# commit_keys UNTAGGED_COUNT puts random keys of 166 bytes with values of 1 byte.
commit_keys() {
	head -c $((key_count * 123)) /dev/urandom | base64 -w 163 | head -n "$key_count" |
		awk -v untagged_count="$1" '{ printf "put %s%s x\n", NR <= untagged_count ? "(a)" : "{a}", $1 }' | run_cli txn
}

run_step run_cli local up --memory 1GiB --shards 2 --primary-nodes 1 --standby-replicas 3 --lag-limit 300s
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local link --cut
run_step commit_keys 0
run_step commit_keys 10
run_step run_cli local kill east
wait_until start_promotion
run_step run_cli local link --heal
run_step run_cli local restart east
run_step run_cli promote --force --site west
run_step run_cli rejoin --site east
run_step get_pending_count
[ "$(get_last_line)" = 2 ] || report_setup_error "pending_count is not 2"
check_step "apply failed for entries of $key_count keys" apply_pending_entries --include-inserts
row_count=$(run_cli export 2>/dev/null | wc -l)
[ "$row_count" = $((2 * key_count + 1)) ] || report_failure "the database has $row_count rows, expected $((2 * key_count + 1))"
check_step "the sites differ after the apply" run_cli verify
report_success "the entries were applied"
