#!/usr/bin/env bash
# A node is down during a load, which the standby then merges into its tables. The other two nodes lose their disks,
# so `node recover` must fetch every shard's commits from the standby's log. CONTROL=1 keeps that node up.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=120

has_standby_tables() { [ "$(compgen -G "$cluster/data/node-4/base/*/*.table" | xargs dirname | sort --unique | wc -l)" = 4 ]; }
hash_rows() { run_cli export >"$directory/rows" 2>/dev/null && sort "$directory/rows" | sha256sum; }

run_step run_cli local up --memory 1GiB --shards 4 --standby-nodes 1
wait_until run_cli verify
is_control_run || run_step run_cli local kill 3
run_step run_cli bench --rate 2000 --warm-up 0s --duration 15s --scale 0.002
poll_until 90 has_standby_tables || report_setup_error "the standby has no tables"
run_step hash_rows
expected_hash=$(get_last_line)
run_step run_cli local wipe 1 2
is_control_run || run_step run_cli local restart 3
SECONDS=0
check_step "node recover failed" run_cli node recover --lost 1,2 --force
duration_seconds=$SECONDS
wait_until hash_rows
[ "$(get_last_line)" = "$expected_hash" ] || report_failure "the rows differ from those before the loss"
run_step run_cli local restart 1 2
check_step "the replicas differ" poll_until 90 run_cli verify
[ "$(get_pending_count)" = 0 ] || report_failure "the reconciliation log has entries of live commits"
report_success "all $(wc -l <"$directory/rows") rows are back after $duration_seconds s"
