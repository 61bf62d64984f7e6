#!/usr/bin/env bash
# Node 2 is copied file by file while it is its shard's only voter, so the copy's tables are newer than its log. The site grows to three
# replicas, and node 2 starts from the copy. It must be rebuilt from the new voters. CONTROL=1 grows the site before the copy.
source "$(dirname "$0")/../lib/common.sh" || exit 2
data_directory=$cluster/data/node-2
copy_files() {
	run_step run_cli local pause 2
	run_step cp -a "$@" "$directory/copy"
	run_step run_cli local resume 2
}

run_step run_cli local up --no-standby --primary-nodes 3 --primary-replicas 1 --shards 3 --memory 400MiB
! is_control_run || run_step run_cli site set-replicas 3
run_step run_cli put order/1 accepted
copy_files "$data_directory"
generate_rows 200000 >"$directory/rows"
run_step run_cli import "$directory/rows"
# A checkpoint writes the rows to the tables.
sleep 22
run_step rm -r "$directory/copy/base"
copy_files "$data_directory/base"
is_control_run || run_step run_cli site set-replicas 3
run_step run_cli local kill 2
run_step rm -r "$data_directory"
run_step mv "$directory/copy" "$data_directory"
check_step "node 2 refuses to start beside two current voters" run_cli local restart 2
poll_until 40 run_cli status --check || report_failure "node 2 was not rebuilt: $(tail -n 1 "$cluster/logs/node-2.log")"
report_success "node 2 was rebuilt"
