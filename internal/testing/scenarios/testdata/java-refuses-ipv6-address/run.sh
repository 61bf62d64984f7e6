#!/usr/bin/env bash
# The nodes' addresses are IPv6 literals, as `init --primary-hosts ::1,::1,::1` writes them, and a Java client connects.
# With CONTROL=1, they are IPv4 literals. It needs the packages of `scripts/check-java-client.sh --install`.
# expected-failure: the Java client cannot use
source "$(dirname "$0")/../lib/common.sh"

host=::1
! is_control_run || host=127.0.0.1
project=$directory/clients/java node_pids=()
clean_up_extra() { ((${#node_pids[@]} == 0)) || { kill -KILL "${node_pids[@]}"; wait; } 2>/dev/null; }

run_step mkdir -p "$project"
run_step cp -r clients/java/pom.xml clients/java/src "$project"
run_step cp --parents api/plimsollv1/*.proto "$directory"
run_step cp -rs /usr/share/maven-repo "$directory/repository"
run_step mvn --offline --quiet --batch-mode --file "$project/pom.xml" -Dmaven.repo.local="$directory/repository" -Dsurefire.version=2.22.3 -Dtest=ShardHashTest package
class_path=$({
	ls "$project"/target/*.jar
	grep -h '"surefire.test.class.path"' "$project"/target/surefire-reports/*.xml | grep -o '/[^:"]*\.jar' | sort -u
} | paste -sd:)

run_step run_cli init --primary-hosts "$host,$host,$host" --shards 4 --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "512MiB"/' "$cluster/plimsoll.toml"
for node in 1 2 3; do
	"$binary" start --dir "$cluster" --node "$node" >"$directory/node-$node.log" 2>&1 &
	node_pids+=($!)
done
wait_until run_cli put go written

endpoint=$(get_address 1 client_address)
timeout 60 java -cp "$class_path" "$script_directory/PutRow.java" "$endpoint" "$cluster/tls/ca.crt" "$cluster/tls/client-admin.pem" >"$directory/step.log" 2>&1
case $? in
0) ;;
3) report_failure "the Java client cannot use $endpoint, although the Go client can: $(get_last_line)" ;;
*) report_setup_error "PutRow.java did not run" ;;
esac
check_step "the row of the Java client is missing" has_value java written
report_success "the Java client writes through $endpoint"
