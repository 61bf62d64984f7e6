#!/usr/bin/env bash
# An operator switches away from a primary whose free space is below min_free_disk. CONTROL=1 leaves that setting as it is.
source "$(dirname "$0")/../lib/common.sh" || exit 2
is_low_on_disk_space() { run_cli status | grep 'too little disk space on node 1'; }

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1
run_step run_cli put order/1 accepted
if is_control_run; then
	run_step run_switchover --site east
else
	# Only the primary restarts with the new value.
	run_step sed -i 's/^min_free_disk = .*/min_free_disk = "1000TiB"/' "$cluster/plimsoll.toml"
	run_step run_cli local kill east
	run_step run_cli local restart east
	wait_until is_low_on_disk_space
	! run_cli switchover --site east >"$directory/step.log" 2>&1 || report_failure "the switchover succeeded"
	grep -q 'too little disk space.*promote --force' "$directory/step.log" || report_failure "the switchover names no cause: $(get_last_line)"
	check_step "the named alternative fails" run_cli promote --force
fi
check_step "the new primary accepts no write" run_cli put --timeout 5s order/2 accepted
has_value order/1 accepted || report_failure "the new primary lacks an earlier commit"
report_success "the other site accepts writes"
