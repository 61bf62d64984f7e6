# Starts one node behind a router, whose device slow_device (to-client or to-server) has 2 Mbit/s. Source it after common.sh.
# The router queues 1,000 packets or, with CONTROL=1, 50 ms. The process client_id has the client's network. It needs tc.
queue=(limit 1500000) process_ids=()
! is_control_run || queue=(latency 50ms)
clean_up_extra() { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null
has_own_network() { [ "$(readlink "/proc/$1/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }
grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
for _ in router client; do
	unshare --net sleep 300 &
	process_ids+=($!)
	wait_until has_own_network $!
done
router_id=${process_ids[0]} client_id=${process_ids[1]}
run_step ip link add server type veth peer name to-server netns "$router_id"
run_step sh -ec 'ip address add 10.0.1.2/24 dev server; ip link set server up; ip route add default via 10.0.1.1 congctl reno'
run_step nsenter -t "$router_id" -n sh -ec "ip link add to-client type veth peer name client netns $client_id
	ip address add 10.0.1.1/24 dev to-server; ip address add 10.0.2.1/24 dev to-client; ip link set to-server up; ip link set to-client up
	echo 1 >/proc/sys/net/ipv4/ip_forward; tc qdisc add dev $slow_device root tbf rate 2mbit burst 32k ${queue[*]}"
run_step nsenter -t "$client_id" -n sh -ec 'ip address add 10.0.2.2/24 dev client; ip link set client up; ip route add default via 10.0.2.1 congctl reno'

run_step run_cli init --primary-hosts 10.0.1.2 --primary-replicas 1 --shards 4 --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "512MiB"/' "$cluster/plimsoll.toml"
run_step run_cli init --node 1
"$binary" start --dir "$cluster" --node 1 >"$directory/node.log" 2>&1 &
process_ids+=($!)
wait_until run_cli put marker value
