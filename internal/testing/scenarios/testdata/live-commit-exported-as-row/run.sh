#!/usr/bin/env bash
# Node 1 stops with a commit of shard 0 that is above its resolved timestamp. After both sites have checkpointed,
# the other two replicas lose their disks, and `site detach` continues from node 1.
# CONTROL=1 resolves the timestamp before node 1 stops.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2
# With five shards, key is in shard 0, which is on the nodes 1, 2 and 3.
cli_timeout_seconds=90 key=kept/4

commit_statements() { run_cli txn <"$directory/statements"; }

run_step run_cli local up --memory 512MiB --shards 5 --primary-nodes 5 --standby-nodes 1
statement="put $key accepted"
if "${deletes_key:-false}"; then
	wait_until run_cli put "$key" initial
	statement="delete $key"
fi
wait_until run_cli verify
address=$(get_address 1 client_address)
seq --format 'put order/%g accepted' 64 >"$directory/statements"
# A transaction that waits for shard 2 holds the resolved timestamp of shard 0.
run_step run_cli local pause 4 5
run_cli txn --endpoints "$address" --timeout 2s <"$directory/statements" >/dev/null 2>&1
run_step run_cli txn --endpoints "$address" "$statement" --timeout 4s
sleep 0.5
is_control_run || run_step run_cli local kill 1
run_step run_cli local resume 4 5
if is_control_run; then
	poll_until 40 run_cli verify || report_setup_error "verify fails after the pause"
	run_step run_cli local kill 1
fi
sleep 3
wait_until commit_statements
# Both sites merge the commits into their tables.
for _ in {1..65}; do commit_statements >/dev/null 2>&1; sleep 1; done

run_step run_cli local wipe 2 3
detach_site east --lost 2,3 --allow-unreported-loss
poll_until 60 count_detached_rows "$key" || report_failure "the detached site serves no export"
if "${deletes_key:-false}"; then
	[ "$(get_last_line)" = 0 ] || report_failure "the deletion is lost"
else
	grep --quiet accepted "$directory/rows" || report_failure "the commit of $key is lost"
fi
require_read_only "no common cut"
check_step "the standby does not serve the commits that shard 0 has lost" has_value order/1 accepted --standby
run_step run_detached_cli reconcile export
entry=$(grep --fixed-strings "\"$key\"" "$directory/step.log") && report_failure "the commit of $key is live, and has the entry $entry"
report_success "the commit of $key is live, and has no entry"
