#!/usr/bin/env bash
# In a site of six nodes, other files take the disk of node 5 below min_free_disk, and node 6 dies. Nodes 1 to 4 have space,
# so the replicas of node 6 must be rebuilt after rereplication_delay. With CONTROL=1, node 5 has space too.
# expected-failure: node 6 still has
source "$(dirname "$0")/../lib/common.sh" || exit 2
disk=$directory/disk
clean_up_extra() { umount --lazy "$disk" 2>/dev/null; }
count_replicas_of_dead_node() { run_cli status --output json | jq '[.sites[0].shards[] | select(.voters | index(6))] | length'; }
is_rebuilt() { [ "$(count_replicas_of_dead_node)" = 0 ]; }

run_step run_cli local up --no-standby --primary-nodes 6 --shards 12 --memory 400MiB --rereplication-delay 5s
run_step run_cli local wipe east
run_step sed -i 's/^min_free_disk = .*/min_free_disk = "128MiB"/' "$cluster/plimsoll.toml"
run_step mkdir "$disk"
run_step mount -t tmpfs -o size=400M tmpfs "$disk"
run_step rm -rf "$cluster/data/node-5"
run_step mkdir "$disk/node-5"
run_step ln -s "$disk/node-5" "$cluster/data/node-5"
for node in {1..6}; do run_step run_cli init --node "$node"; done
run_step run_cli local restart east
wait_until run_cli status --check
generate_rows 20000 >"$directory/rows.jsonl"
run_step run_cli import "$directory/rows.jsonl"
# The check of disk space uses the size of the tables.
has_tables() { ls "$cluster"/data/node-6/base/*/*.table; }
poll_until 60 has_tables || report_setup_error "node 6 has no table after 60 s"
is_control_run || run_step fallocate --length $(($(df -m --output=avail "$disk" | tail -n 1) - 100))M "$disk/other-data"
sleep 6
run_step run_cli local kill 6
poll_until 40 is_rebuilt || {
	run_cli status --shards
	report_failure "node 6 still has $(count_replicas_of_dead_node) replicas 40 s after its death: $(run_cli status | grep --max-count 1 'would need')"
}
report_success "the replicas of node 6 have been rebuilt"
