#!/usr/bin/env bash
# A token with the role read opens 14,000 idle Batch streams, which is below its share of calls. Each has 30 KB of metadata.
# With CONTROL=1, each has 10 bytes.
# expected-failure: peak resident memory
source "$(dirname "$0")/../lib/common.sh"

metadata_bytes=30000
! is_control_run || metadata_bytes=10

build_probe
run_step run_cli local up --shards 8 --primary-nodes 1 --no-standby --tls --memory 512MiB
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token customs --role read --read-prefix customs/
wait_until run_cli --token-file "$directory/customs.token" export --prefix customs/ -
start_probe -token-file "$directory/customs.token" -metadata-bytes $metadata_bytes
wait_for_probe_exit
report_success "$(get_last_line)"
