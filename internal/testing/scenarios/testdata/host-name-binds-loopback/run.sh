#!/usr/bin/env bash
# Three machines, each a network namespace, map their own name to 127.0.1.1 in /etc/hosts, as Debian does.
# The deployment that init writes for their names must work. CONTROL=1 maps each name to the machine's address.
source "$(dirname "$0")/../lib/common.sh" || exit 2
node_pids=()
clean_up_extra() { kill -KILL "${node_pids[@]}" && wait; } 2>/dev/null

run_step ip link add switch type bridge
run_step ip address add 192.0.2.100/24 dev switch
run_step ip link set switch up
printf '127.0.0.1 localhost\n192.0.2.1 east-1\n192.0.2.2 east-2\n192.0.2.3 east-3\n' >"$directory/hosts"
run_step mount --bind "$directory/hosts" /etc/hosts
run_step run_cli init --primary-hosts east-1,east-2,east-3 --shards 4 --data-root "$directory/data"
run_step sed -i 's/^memory = "0"/memory = "512MiB"/' "$cluster/plimsoll.toml"
for node_id in 1 2 3; do
	run_step run_cli init --node $node_id
	own_address=127.0.1.1
	! is_control_run || own_address=192.0.2.$node_id
	sed "s/^192.0.2.$node_id /$own_address /" "$directory/hosts" >"$directory/hosts-$node_id"
	unshare --net --mount sh -ec "
		mount --bind '$directory/hosts-$node_id' /etc/hosts
		ip link add eth0 type veth peer name port$node_id netns $$
		ip address add 192.0.2.$node_id/24 dev eth0
		ip link set eth0 up
		ip link set lo up
		exec '$binary' start --config '$cluster/plimsoll.toml' --node $node_id" >"$directory/node-$node_id.log" 2>&1 &
	node_pids+=($!)
	wait_until ip link set port$node_id master switch up
done
poll_until 20 run_cli put key value --timeout 2s || report_failure "the site accepts no write after 20 s: $(get_last_line)"
report_success "the site accepts writes"
