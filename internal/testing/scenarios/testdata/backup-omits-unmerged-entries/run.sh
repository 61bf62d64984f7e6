#!/usr/bin/env bash
# A standby with outage logs is detached, and `backup` runs as soon as the new deployment serves. The backup must have the
# reconciliation entries. CONTROL=1 runs `reconcile list` first, which waits for the merge.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2
target=$directory/target cli_timeout_seconds=120
run_target_cli() { cluster=$target run_cli "$@"; }
clean_up_extra() { stop_detached_nodes; run_target_cli local down --delete >/dev/null 2>&1; }
has_outage_logs() { run_cli status | grep 'cannot be promoted'; }

run_step run_cli local up --shards 6 --memory 512MiB
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli local kill 6
wait_until has_outage_logs
generate_rows 300000 >"$directory/input"
run_step run_cli import "$directory/input"
run_step run_cli local kill east west
detach_site west --allow-confirmed-loss
wait_until run_detached_cli get --timeout 1s order/1
! is_control_run || run_step run_detached_cli reconcile list
run_step run_detached_cli backup "$directory/backup"
cp "$directory/step.log" "$directory/backup.log"
count_entry_rows() { "$@" reconcile export 2>/dev/null | grep --only-matching '"key":"row/' | wc --lines; }
expected_count=$(count_entry_rows run_detached_cli)
((expected_count > 0)) || report_setup_error "the detached site has no entries"

run_step run_target_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 1GiB
run_step run_target_cli restore "$directory/backup"
restored_count=$(count_entry_rows run_target_cli)
((restored_count == expected_count)) || report_failure "the backup's entries have $restored_count of the $expected_count lost rows, and it printed only: $(tail -n 1 "$directory/backup.log")"
report_success "the backup has all $expected_count lost rows"
