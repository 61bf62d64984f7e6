#!/usr/bin/env bash
# `node remove 6 --endpoints ADDRESS_OF_NODE_4` starts while the running standby node 6 is cut off from its peers for 11 s.
# No disk is lost, and node 6 answers on its client address throughout. Then the primary fails.
# With CONTROL=1, the command uses the configuration file in place of --endpoints.
source "$(dirname "$0")/../lib/common.sh" || exit 2
set_faults() { run_step send_http_request 6 /debug/faults --fail --request PUT --header 'Content-Type: application/json' --data "$1"; }

# The refill rate stands for a data set that takes long to copy between the sites.
run_step run_cli local up --shards 6 --memory 400MiB --standby-nodes 3 --refill-rate 256KiB --fault-controls
head -c $((1000 * 22500)) /dev/urandom | base64 -w 30000 | awk '{ printf "{\"key\":\"row/%07d\",\"value\":\"%s\"}\n", NR, $0 }' >"$directory/rows.jsonl"
cli_timeout_seconds=90 run_step run_cli import "$directory/rows.jsonl"
wait_until run_cli status --check
target=(--endpoints "$(get_address 4 client_address)")
! is_control_run || target=(--dir "$cluster")

set_faults '{"drop_to": [4, 5], "drop_from": [4, 5]}'
sleep 1
timeout 120 "$binary" "${target[@]}" node remove 6 >"$directory/remove.log" 2>&1 &
background_pid=$!
sleep 10
set_faults '{}'
wait "$background_pid" || report_setup_error "the removal failed: $(tail -n 1 "$directory/remove.log")"
background_pid=
cat "$directory/remove.log"
grep --no-filename 'declared nodes lost\|re-forming a shard' "$cluster"/logs/* | head -n 4
run_step run_cli local kill east
poll_until 20 run_cli promote --force --allow-fewer-replicas || report_failure "no disk was lost, but the standby cannot be promoted: $(get_last_line)"
wait_until run_cli get row/0000001
[ "$(run_cli export --prefix row/ 2>/dev/null | wc -l)" = 1000 ] || report_failure "the promoted site lacks rows"
report_success "the standby kept its cut, and has all 1000 rows"
