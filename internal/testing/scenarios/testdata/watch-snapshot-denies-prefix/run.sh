#!/usr/bin/env bash
# A token with --read-prefix tracking/ runs `watch --prefix tracking/ --snapshot`.
# With CONTROL=1, the token has no prefix.
# expected-failure: watch --snapshot fails.*permission denied
source "$(dirname "$0")/../lib/common.sh"

restriction=(--read-prefix tracking/)
! is_control_run || restriction=()

run_step run_cli local up --shards 4 --primary-nodes 1 --standby-nodes 1 --tls --memory 400MiB
create_token() { run_cli token create "$@" >"$directory/$1.token"; }
run_step create_token consumer --role read "${restriction[@]}"
run_step run_cli put tracking/1 loaded
run_as_consumer() { run_cli --token-file "$directory/consumer.token" "$@"; }
wait_until run_as_consumer export --prefix tracking/ -
wait_until run_as_consumer watch --prefix tracking/ --until 0s

check_step "watch --snapshot fails" run_as_consumer watch --prefix tracking/ --snapshot --until 0s
grep -q tracking/1 "$directory/step.log" || report_failure "watch --snapshot does not print the row tracking/1: $(get_last_line)"
report_success "watch --snapshot prints the row tracking/1"
