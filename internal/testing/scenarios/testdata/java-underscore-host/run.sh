#!/usr/bin/env bash
# A node's host name has an underscore, which the configuration permits, and a Java client connects.
# With CONTROL=1, the name has a hyphen.
# expected-failure: the Java client fails
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2

host=east_1
! is_control_run || host=east-1
node_pid=
clean_up_extra() { [ -z "$node_pid" ] || { kill -KILL "$node_pid"; wait "$node_pid"; } 2>/dev/null; }

# This mount must not reach the machine's own files.
grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
printf '127.0.0.1 localhost\n127.0.0.2 %s\n' "$host" >"$directory/hosts"
run_step mount --bind "$directory/hosts" /etc/hosts
build_java_probe

# A configuration that refuses the name is correct too.
if ! run_cli init --primary-hosts "$host" --primary-replicas 1 --shards 4 --data-root "$cluster/data" >"$directory/step.log" 2>&1; then
	! is_control_run && grep -q "$host" "$directory/step.log" && report_success "init refuses the host name $host"
	report_setup_error "init failed"
fi
run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
run_step run_cli init --node 1
"$binary" start --dir "$cluster" --node 1 >"$directory/node.log" 2>&1 &
node_pid=$!
wait_until run_cli put go written

start_java_probe "$cluster/tls/ca.crt" "$cluster/tls/client-admin.pem"
wait_for_probe_exit
check_step "the row of the Java client is missing" has_value java written
report_success "the Java client writes through the host name $host"
