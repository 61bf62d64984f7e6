#!/usr/bin/env bash
# Both sites are restored from earlier copies, with `start --restored`, between the two reads of one ViewStandby.
# It must not return a part of a transaction. CONTROL=1 restarts the sites without the restore.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
process_ids=()
clean_up_extra() { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null

build_probe
run_step run_cli local up --shards 2 --standby-nodes 1 --memory 512MiB
wait_until run_cli put start-marker value
copy_sites
"$directory/probe" "$directory/restarted" $(list_endpoints | tr , ' ') >"$directory/probe.log" 2>&1 &
background_pid=$!
wait_for_probe_ready
kill_sites
start_sites_from_copies
wait_until run_cli put start-marker last
wait_until has_value start-marker last --standby
touch "$directory/restarted"
wait_for_probe_exit
report_success "$(get_last_line)"
