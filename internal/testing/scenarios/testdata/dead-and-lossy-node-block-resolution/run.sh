#!/usr/bin/env bash
# Interrupted commits on shards with a healthy majority must be decided within 5 s, while node 3 of six is dead and
# node 5 receives no large packets. It needs nft and CAP_NET_ADMIN. CONTROL=1 keeps node 3 running.
source "$(dirname "$0")/../lib/common.sh" || exit 2

table=plimsoll_loss_$$ dead_node=3 lossy_node=5
clean_up_extra() { nft delete table inet "$table" 2>/dev/null; }

build_probe
run_step run_cli local up --memory 512MiB --shards 12 --primary-nodes 6 --no-standby
wait_until run_cli status --check
run_step run_cli status --output json
shards=$(jq -r "[.sites[0].shards[] | select(.voters - [$dead_node, $lossy_node] | length >= 2) | .shard] | join(\",\")" "$directory/step.log")
peer_address=$(get_address "$lossy_node" peer_address)
start_probe -duration 40s -shards "$shards"
wait_for_probe_ready
is_control_run || run_step run_cli local kill "$dead_node"
sleep 2
run_step nft "table inet $table { chain input { type filter hook input priority 0; ip daddr ${peer_address%:*} tcp dport ${peer_address#*:} meta length > 1500 drop; }; }"
wait_for_probe_exit
report_success "$(get_last_line)"
