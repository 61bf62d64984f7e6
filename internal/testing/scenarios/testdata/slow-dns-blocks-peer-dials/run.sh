#!/usr/bin/env bash
# The first of two name servers is silent, so each lookup takes one resolver timeout. A restarted standby must still reconnect.
source "$(dirname "$0")/../lib/common.sh" || exit 2
resolver_timeout_seconds=1
source "$script_directory/../lib/named_cluster.sh"

is_control_run || kill -STOP "${process_ids[127.0.2.1]}"
run_step resolve_name node-4.test
kill "${process_ids[4]}"
wait "${process_ids[4]}"
start_node 4
# Without the standby, the primary refuses writes after 8 s.
sleep 10
poll_until 50 put_value && report_success "the standby reconnected"
record_failure "60 s after the standby's restart, the primary refuses writes: $(get_last_line | jq --raw-output .message | cut -d: -f1)"
kill -CONT "${process_ids[127.0.2.1]}"
! poll_until 15 put_value || record_failure "writes succeed once the first name server answers"
report_result
