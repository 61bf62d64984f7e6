#!/usr/bin/env bash
# The Java and Python clients connect with TLS to hosts that the configuration permits, but that a URI, gRPC or TLS treats specially.
# They must refuse a name that the node's certificate lacks. With CONTROL=1, the hosts have ordinary names.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

hosts=(east_1 east.example. unix east- ::1)
! is_control_run || hosts=(east-1 east.example east-3 east-4 127.0.0.1)
node_pids=()
clean_up_extra() { ((${#node_pids[@]} == 0)) || { kill -KILL "${node_pids[@]}"; wait "${node_pids[@]}"; } 2>/dev/null; }

# This mount must not reach the machine's own files.
grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
printf '127.0.0.1 localhost\n127.0.0.2 %s other_1\n127.0.0.3 %s east.example\n127.0.0.4 %s\n127.0.0.5 %s\n' "${hosts[@]:0:4}" >"$directory/hosts"
run_step mount --bind "$directory/hosts" /etc/hosts
build_java_probe

run_step run_cli init --primary-hosts "$(IFS=,; echo "${hosts[*]}")" --shards 4 --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
for node in 1 2 3 4 5; do
	run_step run_cli init --node "$node"
	"$binary" start --dir "$cluster" --node "$node" >"$directory/node-$node.log" 2>&1 &
	node_pids+=($!)
done
wait_until run_cli put go written

address=$(get_address 1 client_address)
for start_probe in start_java_probe start_python_probe; do
	"$start_probe" "$cluster/tls/ca.crt" "$cluster/tls/client-admin.pem" "other_1:${address##*:}"
	wait_for_probe_exit
done
for address in $(list_endpoints | tr , ' '); do
	for language in java python; do check_step "the row of the $language client at $address is missing" has_value "$language/$address" written; done
done
report_success "both clients connect to each of ${hosts[*]}, and to no other name"
