#!/usr/bin/env bash
# After `node recover --lost 4,5`, node 4 is rebuilt and node 5 stays dead, so shard 2 has the voters 3 and 4. Node 3 then stops cleanly, and its directory
# moves to another machine. No commit is missing, so the site must serve, at the latest after the override. CONTROL=1 rebuilds node 5 too.
# expected-failure: ^FAIL: the site serves nothing, and refuses the override.*site detach
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2
write_keys() { local index; for index in {0..15}; do write_key 2 "k/$index" "$1" || return; done; }
has_second_voter() { run_cli_only_on 2 status --output json | jq --exit-status '.sites[0].shards[2].voters | length > 1'; }

WITNESS=0 SHARDS=3 start_cluster "1 2 3 4 5" ""
create_machines 3a
stop_machines 4 5
rm -rf "$directory"/m[45]/data/*
run_step run_cli_on 2 node recover --lost 4,5 --force --allow-unreported-loss
wait_until write_keys old
start_machines 4
wait_until has_second_voter
! is_control_run || { start_machines 5; wait_until_healthy 2; }
sleep 5
wait_until write_keys new
SIGNAL=TERM stop_machines 3
copy_disk 3 3a
set_groups "1 2 3a 4 5"
start_restored 3a
! poll_until 15 write_keys later || report_success "the site serves without a command"
refusal=$(run_cli_on 2 standby suspend --allow-unreported-loss 2>&1 | tail -n 1)
! poll_until 5 write_keys later || report_success "the site serves after the override"
report_failure "the site serves nothing, and refuses the override: $refusal"
