#!/bin/bash
# A snapshot is opened on the standby during an outage of the link, which ends with a refill.
# The control writes so little that the change stream suffices. HOLD_SECONDS prolongs the outage.
source "$(dirname "$0")/../lib/common.sh" || exit 2

generate_large_rows() { head -c $(($1 * 75000)) /dev/urandom | base64 -w 100000 | awk '{ printf "{\"key\":\"row/%05d\",\"value\":\"%s\"}\n", NR, $0 }'; }

build_probe
run_step run_cli local up --shards 4 --standby-nodes 1 --memory 512MiB
run_step run_cli put before-outage value
wait_until has_value before-outage value --standby
run_step run_cli local link --cut
run_step run_cli standby suspend
row_count=2000
! is_control_run || row_count=20
generate_large_rows "$row_count" >"$directory/rows.jsonl"
cli_timeout_seconds=90 run_step run_cli import --without-standby "$directory/rows.jsonl"
run_step run_cli put during-outage value
start_probe
wait_for_probe_ready
sleep "${HOLD_SECONDS:-1}"
run_step run_cli local link --heal
wait_for_probe_exit
report_success "$(get_last_line); installed row diffs: $(grep -c "installing a row diff" "$cluster/logs/node-4.log")"
