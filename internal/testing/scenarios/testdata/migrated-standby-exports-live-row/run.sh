#!/usr/bin/env bash
# A shard of 4d6bfe6 is idle until both sites have forgotten its last commit. The standby stops, the primary overwrites the row,
# and the deployment is migrated. The old value must get no entry. CONTROL=1 leaves out the idle time.
source "$(dirname "$0")/../lib/common.sh" || exit 2

current_binary=$binary binary=$directory/plimsoll-first
build_release 4d6bfe6 "$binary"
run_step run_cli local up --shards 2 --memory 400MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli put key old
wait_until has_value key old --standby
# An idle shard checkpoints every 60 s, and 5 s behind.
is_control_run || sleep 76
run_step run_cli local kill west
run_step run_cli put key new
# A close record must follow the commit.
sleep 1
run_step run_cli local kill east
binary=$current_binary
run_step run_cli local restart east west
wait_until has_value key new --standby
check_step "the sites differ" poll_until 20 run_cli verify
run_step get_pending_count
[ "$(get_last_line)" = 0 ] || report_failure "the migration has exported the overwritten value"
report_success "the standby has caught up without a reconciliation entry"
