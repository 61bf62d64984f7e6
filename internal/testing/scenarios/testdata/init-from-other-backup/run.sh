#!/usr/bin/env bash
# Of three primary nodes, one is initialized without the backup of the other two. It must be refused, because its replicas
# have the same log and no rows. A standby without the backup must be refilled, and must not differ. With CONTROL=1, all nodes have the backup.
source "$(dirname "$0")/../lib/common.sh"
source "$(dirname "$0")/../lib/seed.sh"

start_source
run_step run_source_cli backup "$directory/backup"
create_stopped_target --shards 4 --primary-nodes 3 --standby-nodes 1
other_flags=()
! is_control_run || other_flags=(--from-backup "$directory/backup")
for node in 1 2; do run_step initialize_node "$node" --from-backup "$directory/backup"; done
for node in 3 4; do run_step initialize_node "$node" "${other_flags[@]}"; done
cli_timeout_seconds=5 run_cli local restart east west >/dev/null 2>&1
if ! is_control_run; then
	poll_until 20 has_status_text 'from-backup cannot change' || report_failure "status does not name the node without the backup"
	run_step run_cli local wipe 3
	run_step initialize_node 3 --from-backup "$directory/backup"
	run_step run_cli local restart 3
fi
cli_timeout_seconds=60 check_step "the restore has failed" run_cli restore "$directory/backup"
poll_until 20 run_cli verify || report_failure "the replicas differ: $(get_last_line)"
check_step "the standby has other rows" has_rows "$directory/rows.jsonl" --standby
report_success "all replicas have the rows"
