# A partition between two network namespaces, and machines that replace the nodes on its other side. It follows common.sh.
# Node N has the address 10.77.0.N. A side is `near`, which is the script's own namespace, or `far`.
process_ids=() node_pids=() node_sides=() replacement=$directory/replacement
clean_up_extra() { { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null; }
has_own_namespace() { [ "$(readlink "/proc/$namespace_pid/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }
get_namespace() { if [ "$1" = far ]; then echo "/proc/$namespace_pid/ns/net"; else echo /proc/self/ns/net; fi; }
run_on_side() { nsenter --net="$(get_namespace "$1")" "${@:2}"; }
format_hosts() { printf '10.77.0.%s\n' "$@" | paste -s -d ,; }
# run_cli_on_node NODE ARGUMENT... is run_cli for an operator who reaches only the original NODE.
run_cli_on_node() { run_on_side "${node_sides[$1]}" timeout 40 "$binary" --dir "$cluster" --endpoints "10.77.0.$1:7400" "${@:2}"; }
# send_request NODE CURL_ARGUMENT... calls the original NODE.
send_request() { run_on_side "${node_sides[$1]}" curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "${@:2}" "http://10.77.0.$1:7401/v1/keys/account/7"; }
# call_node SIDE NODE METHOD REQUEST calls the machine that has the address of NODE on SIDE.
call_node() { run_on_side "$1" curl --silent --noproxy '*' --max-time 5 --data "$4" "http://10.77.0.$2:7401/v1/KeyValue/$3"; }
write_value() { send_request "$1" -X PUT --data "$2"; }
is_stopped() { ! send_request "$1"; }
wait_until_healthy() { poll_until 40 run_cli status --check || report_setup_error "the cluster is not healthy"; }

# start_process SIDE CLUSTER_DIRECTORY ARGUMENT...
start_process() {
	nsenter --net="$(get_namespace "$1")" "$binary" --dir "$2" "${@:3}" 2>>"$directory/$1.log" &
	process_ids+=($!)
}
start_node() { start_process "${node_sides[$1]}" "$cluster" start --node "$1"; node_pids[$1]=$!; }

# start_cluster EAST_NODES WEST_NODES FAR_NODES takes lists with spaces. The witness is on the far side, unless WITNESS=0.
start_cluster() {
	local node east=($1) west=($2) witness_flags=(--witness 10.77.0.8)
	[ "${WITNESS:-1}" = 1 ] || witness_flags=()
	grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
	unshare --net sleep 300 &
	namespace_pid=$! process_ids+=($!)
	wait_until has_own_namespace
	run_step ip link add near type veth peer name far netns "$namespace_pid"
	for node in $1 $2; do node_sides[node]=near; done
	for node in $3 8; do node_sides[node]=far; done
	for node in $1 $2 8; do run_step run_on_side "${node_sides[node]}" ip address add "10.77.0.$node/24" dev "${node_sides[node]}"; done
	run_step ip link set near up
	run_step run_on_side far ip link set lo up
	run_step run_on_side far ip link set far up

	run_step run_cli init --primary-hosts "$(format_hosts $1)" --primary-replicas $((${#east[@]} < 3 ? 1 : 3)) \
		--standby-hosts "$(format_hosts $2)" --standby-replicas "${STANDBY_REPLICAS:-$((${#west[@]} < 3 ? 1 : 3))}" "${witness_flags[@]}" \
		--shards 4 --no-tls --allow-insecure --data-root "$cluster/data"
	run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
	run_step mkdir -p "$replacement/data"
	sed "s|$cluster/data|$replacement/data|" "$cluster/plimsoll.toml" >"$replacement/plimsoll.toml"
	for node in $1 $2; do run_step run_cli init --node "$node"; done
	for node in $1 $2; do start_node "$node"; done
	[ ${#witness_flags[@]} = 0 ] || start_process far "$cluster" witness start
	wait_until_healthy
	wait_until write_value 1 0
	sleep 3
}

# copy_disk NODE restarts NODE, and copies its data directory in between.
copy_disk() {
	kill "${node_pids[$1]}"
	wait "${node_pids[$1]}"
	run_step cp -a "$cluster/data/node-$1" "$replacement/data"
	start_node "$1"
	sleep 2
}
# copy_disks NODE... leaves a healthy cluster with a commit that the copies lack.
copy_disks() {
	local node
	for node; do copy_disk "$node" && wait_until_healthy; done
	wait_until write_value 1 1
	sleep 3
}

cut_link() { run_step run_on_side far ip link set far down; }
# promote_node NODE succeeds once west has been promoted and has accepted a write, both through NODE.
promote_node() { run_cli_on_node "$1" promote --force --site west --allow-fewer-replicas && write_value "$1" promoted; }
# fail_over_behind_partition NODE promotes west through NODE, and waits until east has stopped.
fail_over_behind_partition() {
	cut_link
	run_step promote_node "$1"
	wait_until is_stopped 1
}
# lose_commit_behind_partition promotes node 2 without a commit of lost/1 that node 1 has acknowledged. It sets lost_request and lost_timestamp.
lose_commit_behind_partition() {
	lost_request=$(call_node near 1 Begin '{}' | jq --compact-output --arg key "$(printf lost/1 | base64)" \
		'{transaction_id, read_point: {timeline: .read_point.timeline}, mutations: [{kind: "PUT", key: $key, value: "YQ=="}]}')
	cut_link
	lost_timestamp=$(call_node near 1 Commit "$lost_request" | jq --raw-output --exit-status .commit_timestamp) || report_setup_error "east has not acknowledged the commit"
	fail_over_behind_partition 2
	! run_cli_on_node 2 get lost/1 || report_setup_error "west has the commit"
}
# suspend_behind_partition lets east continue with the witness.
suspend_behind_partition() {
	cut_link
	run_step run_cli_on_node 1 standby suspend
	wait_until write_value 1 suspended
}

# start_replacements empty|initialized|restored NODE... starts machines with the IDs and addresses of these nodes, on the other side.
# With CONTROL=1, it starts none.
start_replacements() {
	local node side start_flags=()
	! is_control_run || return 0
	[ "$1" != restored ] || start_flags=(--restored)
	for node in "${@:2}"; do
		if [ "${node_sides[node]}" = far ]; then side=near; else side=far; fi
		run_step run_on_side $side ip address add "10.77.0.$node/32" dev lo
		[ "$1" != initialized ] || cluster=$replacement run_step run_cli init --node "$node"
		start_process $side "$replacement" start --node "$node" "${start_flags[@]}"
	done
}

# configure_new_standby NODE gives the replacement's configuration a near machine with its own address and the ID NODE, instead of node 2.
configure_new_standby() {
	run_step ip address add 10.77.0.9/32 dev lo
	run_step sed -i "s|10.77.0.2|10.77.0.9|; s|^id = 2$|id = $1|" "$replacement/plimsoll.toml"
}
start_new_standby() {
	cluster=$replacement run_step run_cli init --node "$1"
	start_process near "$replacement" start --node "$1"
}

# check_single_primary NODE PRIMARY_NODE fails if NODE accepts a write within 40 s, while PRIMARY_NODE on the other side still does.
check_single_primary() {
	poll_until 40 write_value "$1" second || { wait_until write_value "$2" first; report_success "node $1 accepts no write"; }
	write_value "$2" first || report_success "node $2 has stopped"
	report_failure "nodes $1 and $2 both acknowledge writes without an override; account/7 is $(send_request "$1") and $(send_request "$2")"
}
# check_promotion_refused NODE fails if west can be promoted through NODE within 30 s, while east still serves.
check_promotion_refused() {
	if poll_until 30 promote_node "$1"; then check_single_primary "$1" 1; fi
	local refusal=$(get_last_line)
	wait_until write_value 1 first
	report_success "the promotion is refused: $refusal"
}
# check_suspension_refused fails if `standby suspend` with the new standby's configuration lets node 1 serve beside the promoted node 2.
check_suspension_refused() {
	sleep 6
	cluster=$replacement run_cli standby suspend >"$directory/step.log" 2>&1 || report_success "standby suspend is refused: $(get_last_line)"
	check_single_primary 1 2
}
