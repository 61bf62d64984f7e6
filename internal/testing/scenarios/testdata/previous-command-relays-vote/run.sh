#!/usr/bin/env bash
# The scenario unattached-standby-votes-for-suspension, on a deployment of version 5, in which the operator's own machine still has
# the command of 4ec7aff2. Its `standby suspend` without the flag must be refused. CONTROL=1 uses the current command.
# PREVIOUS=standby gives that binary to the new standby instead.
source "$(dirname "$0")/../lib/common.sh" || exit 2
east=10.77.0.1 west=10.77.0.2 process_ids=()
clean_up_extra() { { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null; }
run_remotely() { nsenter --net="/proc/$namespace_pid/ns/net" "$@"; }
run_remote_cli() { run_remotely timeout 30 "$binary" --dir "$cluster" --endpoints "$west:7400" "$@"; }
run_east_cli() { timeout 30 "$binary" --dir "$cluster" --endpoints "$east:7400" "$@"; }
send_request() { curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "${@:2}" "http://$1:7401/v1/keys/account/7"; }
send_remote_request() { run_remotely curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "$@" "http://$west:7401/v1/keys/account/7"; }
has_own_namespace() { [ "$(readlink "/proc/$namespace_pid/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }
is_east_stopped() { ! send_request $east; }
promote_west() { run_remote_cli promote --force --site west && send_remote_request -X PUT --data west-0; }

grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
build_release 4ec7aff2 "$directory/plimsoll-previous"
unshare --net sleep 300 &
namespace_pid=$! process_ids+=($!)
wait_until has_own_namespace
run_step ip link add near type veth peer name far netns "$namespace_pid"
run_step ip address add $east/24 dev near
run_step ip link set near up
for address in $west; do run_step run_remotely ip address add $address/24 dev far; done
for device in lo far; do run_step run_remotely ip link set $device up; done

run_step run_cli init --primary-hosts $east --primary-replicas 1 --standby-hosts $west --shards 4 --no-tls --allow-insecure --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
for node in 1 2; do run_step run_cli init --node $node; done
"$binary" --dir "$cluster" start --node 1 2>"$directory/east.log" &
process_ids+=($!)
for arguments in "start --node 2"; do
	nsenter --net="/proc/$namespace_pid/ns/net" "$binary" --dir "$cluster" $arguments 2>>"$directory/remote.log" &
	process_ids+=($!)
done
poll_until 40 run_cli status --check || { cat "$directory"/*.log; report_setup_error "the cluster is not healthy"; }
wait_until send_request $east -X PUT --data 0
sleep 3
new_west=10.77.0.9 node=${NODE:-3}
run_new_cli() { timeout 30 "$binary" --dir "$directory/new" "$@"; }

run_step run_remotely ip link set far down
run_step promote_west
wait_until is_east_stopped
run_step ip address add $new_west/32 dev lo
run_step mkdir "$directory/new"
sed "s|$west|$new_west|; s|^id = 2$|id = $node|; s|$cluster/data|$directory/new/data|" "$cluster/plimsoll.toml" >"$directory/new/plimsoll.toml"
command_binary=$binary standby_binary=$binary
is_control_run || declare "${PREVIOUS:-command}_binary=$directory/plimsoll-previous"
binary=$standby_binary run_step run_new_cli init --node "$node"
"$standby_binary" --dir "$directory/new" start --node "$node" 2>"$directory/new.log" &
process_ids+=($!)
run_cli status | grep --max-count 1 Version
sleep 6
binary=$command_binary run_new_cli standby suspend >"$directory/step.log" 2>&1 || report_success "standby suspend is refused: $(get_last_line)"
cat "$directory/step.log"
poll_until 10 send_request $east -X PUT --data east-0 || report_success "east accepts no write"
for round in 1 2 3 4; do
	send_request $east -X PUT --data "east-$round" && send_remote_request -X PUT --data "west-$round" && [ "$(send_request $east)" = "east-$round" ] ||
		report_success "only one site serves"
	sleep 4
done
report_failure "both sites have acknowledged writes for 16 s without an override; account/7 is $(send_request $east) in east and $(send_remote_request) in west"
