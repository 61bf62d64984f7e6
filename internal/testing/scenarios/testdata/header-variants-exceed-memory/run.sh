#!/usr/bin/env bash
# A token with the role monitor sends 30,000 GetTopology calls on one connection. Each pads the token with 30,000 spaces, split at another index.
# With CONTROL=1, all calls have the same padding.
# expected-failure: peak resident memory
source "$(dirname "$0")/../lib/common.sh"

build_probe
run_step run_cli local up --shards 8 --primary-nodes 1 --no-standby --tls --memory 512MiB
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token dashboard --role monitor
wait_until run_cli --token-file "$directory/dashboard.token" status
is_control=false
! is_control_run || is_control=true
start_probe -token-file "$directory/dashboard.token" -control=$is_control
wait_for_probe_exit
report_success "$(get_last_line)"
