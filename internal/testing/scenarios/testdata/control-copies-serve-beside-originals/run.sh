#!/usr/bin/env bash
# After `node remove 2`, east's control nodes 1 and 4 share no shard. Their copies start with --restored beside the standby,
# while the originals keep the witness. Only one side may acknowledge writes. CONTROL=1 starts no copies.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2
# write_any_key NODE succeeds if NODE acknowledges a write to some shard.
write_any_key() { write_key "$1" k/1 "node $1" || write_key "$1" k/3 "node $1"; }

start_cluster "1 2 3 4 5 6 7 8" 9
run_step run_cli_on 1 node remove 2
stop_machines 2
run_cli_on 1 status --output json >"$directory/status.json"
run_step jq --exit-status '.sites[0].shards | map(.voters | sort) == [[1,3,7],[4,6,8],[1,3,5],[4,5,6]]' "$directory/status.json"
create_machines 1a 4a
for node in 1 4; do stop_machines $node; copy_disk $node ${node}a; start_machine $node; sleep 3; done
set_groups "1 4 6 20" "1a 4a 3 5 7 8 9"
is_control_run || start_restored 1a 4a
sleep 2
wait_until run_cli_only_on 1 standby suspend
sleep 2
run_cli_only_on 3 standby suspend
poll_until 20 write_any_key 3 || report_success "the copies' side accepts no write"
sleep 10
write_any_key 6 >/dev/null || report_success "the originals have stopped"
write_any_key 3 >/dev/null || report_success "the copies have stopped"
report_failure "the copies and their originals both acknowledge writes, without an override"
