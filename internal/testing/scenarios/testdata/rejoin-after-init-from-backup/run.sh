#!/usr/bin/env bash
# The primary of a restored deployment loses its disk and is initialized from the backup again. The standby is promoted,
# and the former primary must rejoin with the standby's rows. With CONTROL=1, it is initialized without the backup.
source "$(dirname "$0")/../lib/common.sh"
source "$(dirname "$0")/../lib/seed.sh"
seed_flags=(--from-backup "$directory/backup")

start_source
run_step run_source_cli backup "$directory/backup"
create_stopped_target --shards 4 --primary-nodes 1 --standby-nodes 1
for node in 1 2; do run_step initialize_node "$node" "${seed_flags[@]}"; done
run_step run_cli local restart east west
run_step run_cli restore "$directory/backup"
run_step run_cli put row/0000001 later
run_step run_cli delete --start row/0000100 --end row/0005000
run_step run_cli export "$directory/expected.jsonl"

run_step run_cli local wipe 1
! is_control_run || seed_flags=()
run_step initialize_node 1 "${seed_flags[@]}"
run_step run_cli local restart 1
wait_until has_status_text 'the primary has lost commits'
run_step run_cli promote --force
cli_timeout_seconds=60 check_step "the rejoin has failed" run_cli rejoin --site east
check_step "the replicas differ" run_cli verify
check_step "the rejoined site has other rows" has_rows "$directory/expected.jsonl" --standby
[ "$(get_pending_count)" = 0 ] || report_failure "$(get_pending_count) reconciliation entries are pending, expected 0"
report_success "the former primary has rejoined"
