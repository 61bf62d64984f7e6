#!/usr/bin/env bash
# A token with one read prefix sends one compressed BatchRequest, which expands to 500 KB, on each of 3,000 streams.
# With CONTROL=1, it sends the same requests without compression.
source "$(dirname "$0")/../lib/common.sh"

build_probe
run_step run_cli local up --shards 64 --primary-nodes 1 --no-standby --tls --memory 1GiB
create_token() { run_cli token create customs --role read --read-prefix customs/ >"$directory/customs.token"; }
run_step create_token
wait_until run_cli --token-file "$directory/customs.token" scan customs/
start_probe -token-file "$directory/customs.token" -budget-mib 1024
wait_for_probe_exit
report_success "$(get_last_line)"
