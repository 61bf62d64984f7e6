#!/usr/bin/env bash
# Node 4 is down during a switchover to its site. The other two nodes lose their disks, and `node recover` continues from it.
# CONTROL=1 keeps node 4 up during the switchover.
# expected-failure: ^FAIL: the roles are .* and writes fail, but status --check prints
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

list_roles() { run_cli status --output json | jq --raw-output '[.sites[].role] | join(" ")'; }

run_step run_cli local up --memory 512MiB --shards 3 --standby-replicas 3
run_step run_cli put order/1 accepted
wait_until run_cli verify
is_control_run || run_step run_cli local kill 4
wait_until run_cli switchover
wait_until run_cli put order/2 accepted
wait_until has_value order/2 accepted --standby
! is_control_run || wait_until run_cli verify
run_step run_cli local wipe 5 6
is_control_run || run_step run_cli local restart 4
sleep 3
run_cli node recover --lost 5,6 --force >"$directory/step.log" 2>&1 || report_success "node recover refuses: $(get_last_line)"
recovery_result=$(get_last_line)
run_step run_cli local restart 5 6
poll_until 20 run_cli status --check || report_success "status --check reports the state"
sleep 10
run_cli put order/3 accepted --timeout 10s >/dev/null 2>&1 && report_success "the deployment accepts writes"
run_cli status --check >"$directory/step.log" 2>&1 || report_success "status --check reports the state"
targets=$(for _ in {1..12}; do run_cli promote --force --dry-run | grep --only-matching 'site "[a-z]*" becomes' | cut -d'"' -f2; done | sort | uniq --count | xargs)
report_failure "the roles are $(list_roles) and writes fail, but status --check prints \"$(get_last_line)\" and node recover printed \"$recovery_result\"; promote --force would choose: $targets"
