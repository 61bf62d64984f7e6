# One network namespace for each machine, and a router with a table for each. It follows common.sh.
# A machine's name is its node ID and an optional letter: 1 is the original, 1a a copy. Both have the address 10.77.0.1. The witness is 20.
declare -A namespace_pids machine_pids table_ids
process_ids=() next_table_id=100
clean_up_extra() {
	{ kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null
}
get_ip() { echo "10.77.0.${1%[a-z]}"; }
run_on() { nsenter --net="/proc/${namespace_pids[$1]}/ns/net" "${@:2}"; }
has_own_namespace() { [ "$(readlink "/proc/$1/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }
create_machines() {
	local name
	for name; do
		unshare --net sleep 600 &
		namespace_pids[$name]=$! table_ids[$name]=$((next_table_id++)) process_ids+=($!)
		wait_until has_own_namespace $!
		run_step ip -batch - <<-B
			link add v$name type veth peer name eth0 netns ${namespace_pids[$name]}
			address add 10.78.0.1/32 dev v$name
			link set v$name up
			rule add iif v$name table ${table_ids[$name]}
			route add blackhole default table ${table_ids[$name]}
		B
		echo 0 >/proc/sys/net/ipv4/conf/v$name/rp_filter
		run_step run_on $name ip -batch - <<-B
			link set lo up
			address add $(get_ip $name)/32 dev eth0
			link set eth0 up
			route add default via 10.78.0.1 dev eth0 onlink
		B
		mkdir -p "$directory/m$name/data"
		sed "s|$cluster/data|$directory/m$name/data|" "$cluster/plimsoll.toml" >"$directory/m$name/plimsoll.toml"
	done
}
# set_groups "A B" "B C"... lets exactly the machines that share a group reach each other.
set_groups() {
	local group from to
	{
		for from in "${!table_ids[@]}"; do
			local -A targets=()
			for to in "${!table_ids[@]}"; do targets[$(get_ip $to)]=; done
			for group; do [[ " $group " != *" $from "* ]] || for to in $group; do targets[$(get_ip $to)]=$to; done; done
			for to in "${!targets[@]}"; do
				if [ -n "${targets[$to]}" ]; then echo "route replace $to/32 dev v${targets[$to]} table ${table_ids[$from]}"
				else echo "route replace blackhole $to/32 table ${table_ids[$from]}"; fi
			done
		done
	} | ip -batch -
}
run_cli_on() { run_on $1 timeout "$cli_timeout_seconds" "$binary" --dir "$directory/m$1" "${@:2}"; }
run_cli_only_on() { run_cli_on $1 --endpoints "$(get_ip $1):7400" "${@:2}"; }
start_machine() {
	local arguments=(start --node "${1%[a-z]}")
	[ "${1%[a-z]}" != 20 ] || arguments=(witness start)
	nsenter --net="/proc/${namespace_pids[$1]}/ns/net" "$binary" --dir "$directory/m$1" "${arguments[@]}" "${@:2}" 2>>"$directory/m$1.log" &
	machine_pids[$1]=$! process_ids+=($!)
}
start_machines() { local name; for name; do start_machine $name; done; }
start_restored() { local name; for name; do start_machine $name --restored; done; }
stop_machines() { local name; for name; do kill -"${SIGNAL:-KILL}" "${machine_pids[$name]}"; done; for name; do wait "${machine_pids[$name]}"; done; } 2>/dev/null
copy_disk() { rm -rf "$directory/m$2/data"; run_step cp -a "$directory/m$1/data" "$directory/m$2/data"; }
write_key() { call_key $1 $2 -X PUT --data "$3"; }
call_key() {
	local output exit_code
	output=$(run_on $1 curl --silent --fail-with-body --noproxy "*" --max-time 3 "${@:3}" "http://$(get_ip $1):7401/v1/keys/$2"); exit_code=$?
	if [ $exit_code = 0 ]; then echo $output; else echo "error $exit_code: $(jq -r .message <<<"$output")"; fi
	return $exit_code
}
read_key() { call_key $1 $2; }
wait_until_healthy() { poll_until 60 run_cli_on $1 status --check || { cat "$directory/step.log"; report_setup_error "the cluster is not healthy"; }; }
format_hosts() { printf '10.77.0.%s\n' "$@" | paste -s -d ,; }
# start_cluster EAST_NODES WEST_NODES has a witness unless WITNESS=0. WEST_NODES is empty for a single site.
start_cluster() {
	local node east=($1) west=($2) witness=20 flags=(--witness 10.77.0.20)
	[ "${WITNESS:-1}" = 1 ] || flags=() witness=
	[ -z "$2" ] || flags+=(--standby-hosts "$(format_hosts $2)" --standby-replicas "${STANDBY_REPLICAS:-1}")
	grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
	echo 1 >/proc/sys/net/ipv4/ip_forward; echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter
	run_step run_cli init --primary-hosts "$(format_hosts $1)" --primary-replicas "${PRIMARY_REPLICAS:-$((${#east[@]} < 3 ? 1 : 3))}" \
		"${flags[@]}" --shards "${SHARDS:-4}" --no-tls --allow-insecure --data-root "$cluster/data"
	run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
	[ -z "${FAULT_CONTROLS:-}" ] || run_step sed -i "s/^fault_controls = .*/fault_controls = true/" "$cluster/plimsoll.toml"
	create_machines $1 $2 $witness
	set_groups "$1 $2 $witness"
	for node in $1 $2; do run_step run_cli_on $node init --node $node; done
	start_machines $1 $2 $witness
	wait_until_healthy 1
	wait_until write_key 1 account/7 0
	sleep 3
}
