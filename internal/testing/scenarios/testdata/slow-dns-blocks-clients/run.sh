#!/usr/bin/env bash
# The first of two name servers is silent, so each lookup takes one resolver timeout. A new client must still connect.
source "$(dirname "$0")/../lib/common.sh" || exit 2
resolver_timeout_seconds=5
source "$script_directory/../lib/named_cluster.sh"

is_control_run || kill -STOP "${process_ids[127.0.2.1]}"
run_step resolve_name node-4.test
cli_timeout_seconds=50
run_cli put --timeout 40s key value >"$directory/step.log" 2>&1 || record_failure "put failed for 40 s: $(get_last_line | cut -c1-160)"
run_cli status >"$directory/step.log" 2>&1 || record_failure "status failed: $(get_last_line | cut -c1-160)"
run_step curl --silent --show-error --fail --noproxy '*' --max-time 15 http://node-1.test:7401/v1/keys/key
report_result "the client connected"
