#!/usr/bin/env bash
# The peer traffic of node 3 is limited to 10 Mbit/s each way, as after its interface has fallen back to that speed. Nodes 1 and 2 are
# a healthy majority of every shard, so interrupted commits must be decided within 5 s. It needs tc. CONTROL=1 sets no limit.
# expected-failure: stayed undecided
# intermittent: the delay depends on the leaders' nodes
source "$(dirname "$0")/../lib/common.sh"

# limit_bandwidth CLASS_ID PORT_FIELD limits one direction of node 3's peer connections, all of which the lower node IDs dial.
limit_bandwidth() {
	run_step tc class add dev lo parent 1: classid "$1" htb rate 10mbit quantum 1500
	run_step tc qdisc add dev lo parent "$1" bfifo limit 7500
	run_step tc filter add dev lo parent 1: protocol ip u32 match ip "$2" "${peer_address#*:}" 0xffff flowid "$1"
}

grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs a private network namespace"
build_probe
run_step ip link set lo mtu 1500 gso_max_segs 1
run_step run_cli local up --memory 512MiB --shards 8 --no-standby
peer_address=$(get_address 3 peer_address)
start_probe -duration 30s -value-bytes 3000
wait_for_probe_ready
sleep 2
run_step tc qdisc add dev lo root handle 1: htb
if ! is_control_run; then
	limit_bandwidth 1:1 dport
	limit_bandwidth 1:2 sport
fi
sleep 20
run_cli status
wait_for_probe_exit
report_success "$(get_last_line)"
