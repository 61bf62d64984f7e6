#!/usr/bin/env bash
# One one-shot transaction of 16 MB over an uplink of 10 Mbit/s without loss. CONTROL=1 uses 32 Mbit/s.
# Run it in a private network namespace, because it adds a queueing discipline to the loopback device.
# expected-failure: commit took
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2
run_step hash ip tc
clean_up_extra() { tc qdisc delete dev lo root 2>/dev/null; }

rate=10mbit
! is_control_run || rate=32mbit
run_step ip link set lo mtu 1500
run_step run_cli local up --memory 512MiB --shards 4 --primary-nodes 1 --no-standby
address=$(get_address 1 client_address)
run_step tc qdisc add dev lo root handle 1: htb
run_step tc class add dev lo parent 1: classid 1:1 htb rate "$rate"
run_step tc qdisc add dev lo parent 1:1 tbf rate "$rate" burst 16k latency 100ms
run_step tc filter add dev lo parent 1: protocol ip u32 match ip dport "${address##*:}" 0xffff flowid 1:1
start_python_probe
wait_for_probe_exit
report_success "$(get_last_line)"
