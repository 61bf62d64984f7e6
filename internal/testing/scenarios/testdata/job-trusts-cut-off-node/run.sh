#!/usr/bin/env bash
# Primary node 3 is cut off from its peers during a suspension of the standby, which then ends. With the lag limit in force,
# the link fails, an import runs, and the standby is promoted. With CONTROL=1, node 3 is cut off after the suspension has ended.
source "$(dirname "$0")/../lib/common.sh" || exit 2
isolate_node() { run_step send_http_request 3 /debug/faults --fail --request PUT --header 'Content-Type: application/json' --data '{"drop_to": [1, 2], "drop_from": [1, 2]}'; }
is_limit_in_force() { run_cli status | grep 'Standby lag.*(limit'; }

run_step run_cli local up --shards 4 --memory 400MiB --fault-controls
run_step run_cli put marker value
run_step run_cli standby suspend
sleep 1
is_control_run || isolate_node
sleep 2
run_step run_cli standby resume
wait_until is_limit_in_force
sleep 1
! is_control_run || { isolate_node; sleep 2; }
wait_until is_limit_in_force
get_last_line

generate_rows 100 >"$directory/rows.jsonl"
run_step run_cli local link --cut
cli_timeout_seconds=10 run_cli import "$directory/rows.jsonl" >"$directory/step.log" 2>&1 || report_success "the import waited for the standby"
summary=$(get_last_line)
run_step run_cli local kill east
run_step run_cli promote --force --allow-fewer-replicas
wait_until has_value marker value
row_count=$(run_cli export --prefix row/ 2>/dev/null | wc -l)
[ "$row_count" = 100 ] || report_failure "with the lag limit in force, import printed \"$summary\" and exited with 0, but the promoted site has $row_count of those rows"
report_success "the promoted site has all rows"
