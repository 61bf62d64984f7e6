#!/usr/bin/env bash
# A consumer reads a snapshot with a confirmed commit. Both sites are then restored from earlier copies, which the nodes notice, and the
# primary starts a continuation. A feed from the snapshot's read point must fail, and WaitForStandby must not report the lost commit.
# CONTROL=1 restarts the sites without the restore.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
process_ids=()
clean_up_extra() { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null

build_probe
run_step run_cli local up --shards 2 --primary-nodes 3 --standby-nodes 1 --memory 512MiB
wait_until run_cli put start-marker value
copy_sites
run_step "$directory/probe" "$(list_endpoints)" save
positions=$(get_last_line)
kill_sites
start_sites_from_copies
wait_until run_cli put start-marker value
run_step run_cli put invoice/2 open
wait_until has_value invoice/2 open --standby
run_step "$directory/probe" "$(list_endpoints)" follow "$positions"
cat "$directory/step.log"
if has_value invoice/1 paid; then
	is_control_run || report_setup_error "the restore has kept invoice/1"
	! grep -q error: "$directory/step.log" || report_failure "a position of the kept history was refused"
	report_success "invoice/1 is live, and all positions are accepted"
fi
! grep -q '^After success' "$directory/step.log" || record_failure "the feed continued from a snapshot whose row invoice/1 is lost"
! grep -q '^WaitForStandby success' "$directory/step.log" || record_failure "WaitForStandby succeeded for the lost commit of invoice/1"
report_result "the positions of the lost history are refused"
