#!/usr/bin/env bash
# A standby with the default replica count is promoted, acknowledges a commit, and loses one disk.
# CONTROL=1 runs `site set-replicas 3` before the commit.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

has_all_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && [ "$(grep -c accepted "$directory/rows")" = 32 ]; }

run_step run_cli local up --memory 512MiB --shards 3
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local kill east
run_step run_cli promote --force
! is_control_run || run_step run_cli site set-replicas 3 --site west
# The keys cover all shards. A site may refuse writes until it has grown.
seq --format 'put order/%g accepted' 32 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"

run_step run_cli local wipe 5
run_step run_cli local restart 5
poll_until 30 has_all_rows || report_failure "an acknowledged commit is unreadable after the loss of one disk: $(get_last_line)"
report_success "the commit survived the loss of one disk"
