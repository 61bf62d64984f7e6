#!/usr/bin/env bash
# A token with --max-bytes-per-second 64KiB sends 100 range deletes of about 30 bytes, at most 50 a second, to one node.
# With CONTROL=1, the ranges have a hash tag.
# expected-failure: is refused after
source "$(dirname "$0")/../lib/common.sh"

prefix=customs/old/
! is_control_run || prefix='customs/{old}/'

build_probe
run_step run_cli local up --shards 64 --primary-nodes 1 --no-standby --tls --memory 512MiB
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token customs --role write --max-bytes-per-second 64KiB
wait_until run_cli --token-file "$directory/customs.token" put customs/ready value
start_probe -token-file "$directory/customs.token" -prefix "$prefix"
wait_for_probe_exit
report_success "$(get_last_line)"
