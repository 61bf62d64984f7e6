#!/usr/bin/env bash
# A promoted site waits for the old primary's 3 replicas, and has a standby with one replica. A switchover without
# --allow-fewer-replicas must not start writes with one copy. CONTROL=1 leaves the standby at 3 replicas.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90
has_all_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && [ "$(grep -c accepted "$directory/rows")" = 32 ]; }
is_write_held() { run_cli put held value --timeout 2s 2>&1 | grep allow-fewer-replicas; }

run_step run_cli local up --memory 256MiB --shards 3 --standby-nodes 1
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local kill east
# The command fails, because 3 replicas do not fit one node.
run_cli promote --force >"$directory/step.log" 2>&1
wait_until is_write_held
run_step run_cli local restart east
run_step run_cli rejoin --site east
# One replica is the default of a standby, so a newly attached one has it too.
is_control_run || run_step run_cli site set-replicas 1 --site east
wait_until is_write_held
if ! poll_until 10 run_cli switchover; then
	grep -q allow-fewer-replicas "$directory/step.log" || report_setup_error "switchover failed"
	report_success "the switchover to one replica needs --allow-fewer-replicas"
fi

# The cut keeps the commit from the standby. The keys cover all shards.
seq --format 'put order/%g accepted' 32 >"$directory/statements"
run_step run_cli put first-write value
run_step run_cli local link --cut
run_step run_cli txn --timeout 5s <"$directory/statements"
run_step run_cli local wipe 2
run_step run_cli local restart 2
run_step run_cli local link --heal
poll_until 30 has_all_rows || report_failure "no command accepted fewer replicas, and an acknowledged commit is unreadable after the loss of one disk: $(get_last_line)"
report_success "the commit survived the loss of one disk"
