#!/usr/bin/env bash
# A token with one write prefix sends Gets of 128 KB from 4 callers. Each locks 16 ranges without a hash tag for 5 s, within the documented limits.
# With CONTROL=1, the ranges have a hash tag, so each is locked on one shard.
# expected-failure: peak resident memory
source "$(dirname "$0")/../lib/common.sh"

build_probe
run_step run_cli local up --shards 64 --no-standby --tls --memory 512MiB
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token customs --role write --write-prefix customs/
wait_until run_cli --token-file "$directory/customs.token" put customs/ready value
sleep 1
is_control=false
! is_control_run || is_control=true
start_probe -token-file "$directory/customs.token" -control=$is_control
wait_for_probe_exit
report_success "$(get_last_line)"
