#!/usr/bin/env bash
# A Java update scans 20 ranges under its token's two prefixes, beside one writer under the second. With CONTROL=1, the token has no prefixes.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

restriction=(--write-prefix a/ --write-prefix b/)
! is_control_run || restriction=()
build_java_probe
run_step run_cli local up --memory 256MiB --shards 4 --primary-nodes 1 --no-standby --tls
create_token() { run_cli token create application --role write "${restriction[@]}" >"$directory/token"; }
run_step create_token
wait_until run_cli --token-file "$directory/token" put a/ready 1
start_java_probe "$cluster/tls/ca.crt" "$directory/token"
wait_for_probe_exit
report_success "$(get_last_line)"
