#!/usr/bin/env bash
# Both sites are initialized from the base of a continuous backup, with twice its shards, and a restore replays its log up to a time.
# No row of the base may cross the network. A wiped node and a promoted standby must have all rows. With CONTROL=1, the shard count stays.
source "$(dirname "$0")/../lib/common.sh"
source "$(dirname "$0")/../lib/seed.sh"
is_restorable() { run_cli restore "$directory/live" --dry-run --to "$restore_time"; }
sum_copied_bytes() { run_cli status --output json | jq '[.sites[].nodes[].catch_up_bytes | tonumber] | add'; }

start_source
"$binary" --dir "$source_cluster" backup --continuous --segment-interval 1s "$directory/live" 2>"$directory/backup.log" &
background_pid=$!
wait_until grep 'stored a base' "$directory/backup.log"
run_step run_source_cli delete row/0000001
run_step run_source_cli put row/0000002 changed
run_step run_source_cli export "$directory/expected.jsonl"
sleep 1
restore_time=$(date --utc +%FT%T.%3NZ)
sleep 1
run_step run_source_cli put row/0000003 later
wait_until is_restorable

shard_count=8
! is_control_run || shard_count=4
create_stopped_target --shards "$shard_count" --primary-nodes 3 --standby-nodes 1
! initialize_node 1 --from-backup "$directory/live" >"$directory/step.log" 2>&1 || report_failure "a node has chosen its state without --to"
for node in 1 2 3 4; do check_step "init has failed" initialize_node "$node" --from-backup "$directory/live" --to "$restore_time"; done
run_step run_cli local restart east west
! run_cli backup "$directory/early" >"$directory/step.log" 2>&1 || report_failure "a backup has run before the restore had finished"
check_step "the restore has failed" run_cli restore "$directory/live"
check_step "the primary has other rows" has_rows "$directory/expected.jsonl"
check_step "the replicas differ" run_cli verify
[ "$(get_version row/0010000)" = 1 ] || report_failure "the restore has written the base again"
[ "$(sum_copied_bytes)" = 0 ] || report_failure "the nodes have copied $(sum_copied_bytes) bytes"

run_step run_cli local wipe 2
run_step run_cli local restart 2
poll_until 60 run_cli status --check || report_failure "the wiped node has not caught up: $(get_last_line)"
poll_until 20 run_cli verify || report_failure "the rebuilt replicas differ: $(get_last_line)"
run_step run_cli local kill east
check_step "the promotion has failed" run_cli promote --force --allow-fewer-replicas
check_step "the promoted site has other rows" has_rows "$directory/expected.jsonl"
report_success "both sites have the rows"
