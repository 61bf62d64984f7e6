#!/usr/bin/env bash
# A partition separates east's nodes 1 and 2 and the witness from east's node 3 and west. The majority continues, after `standby suspend`.
# On the other side, two empty machines start as nodes 1 and 2, and `node recover --lost 1,2 --force` runs without the override.
# It must start no timeline while the witness is silent. CONTROL=1 leaves out those machines.
source "$(dirname "$0")/../lib/common.sh" || exit 2
west=10.77.0.4 witness=10.77.0.5 process_ids=()
clean_up_extra() { { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null; }
run_remotely() { nsenter --net="/proc/$namespace_pid/ns/net" "$@"; }
send_request() { curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "${@:2}" "http://$1:7401/v1/keys/account/7"; }
send_remote_request() { run_remotely curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "$@" "http://10.77.0.1:7401/v1/keys/account/7"; }
has_own_namespace() { [ "$(readlink "/proc/$namespace_pid/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }

grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
unshare --net sleep 300 &
namespace_pid=$! process_ids+=($!)
wait_until has_own_namespace
run_step ip link add near type veth peer name far netns "$namespace_pid"
for address in 10.77.0.3 $west; do run_step ip address add $address/24 dev near; done
run_step ip link set near up
for address in 10.77.0.1 10.77.0.2 $witness; do run_step run_remotely ip address add $address/24 dev far; done
for device in lo far; do run_step run_remotely ip link set $device up; done
run_step run_cli init --primary-hosts 10.77.0.1,10.77.0.2,10.77.0.3 --standby-hosts $west --witness $witness --shards 4 --no-tls --allow-insecure --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
for node in 1 2 3 4; do run_step run_cli init --node $node; done
for node in 3 4; do "$binary" --dir "$cluster" start --node $node 2>"$directory/node-$node.log" & process_ids+=($!); done
for arguments in "start --node 1" "start --node 2" "witness start"; do
	nsenter --net="/proc/$namespace_pid/ns/net" "$binary" --dir "$cluster" $arguments 2>>"$directory/remote.log" &
	process_ids+=($!)
done
poll_until 40 run_cli status --check || report_setup_error "the cluster is not healthy"
wait_until send_remote_request -X PUT --data 0
sleep 3

run_step run_remotely ip link set far down
wait_until run_remotely timeout 30 "$binary" --dir "$cluster" --endpoints 10.77.0.1:7400 standby suspend
wait_until send_remote_request -X PUT --data east-0
run_step mkdir "$directory/replacement"
sed "s|$cluster/data|$directory/replacement/data|" "$cluster/plimsoll.toml" >"$directory/replacement/plimsoll.toml"
for node in 1 2; do
	! is_control_run || continue
	run_step ip address add 10.77.0.$node/32 dev lo
	"$binary" --dir "$directory/replacement" start --node $node 2>"$directory/replacement-$node.log" &
	process_ids+=($!)
done
sleep 5
cli_timeout_seconds=45 run_cli node recover --lost 1,2 --force 2>&1 | tail -n 2
poll_until 10 send_request 10.77.0.3 -X PUT --data near-0 || report_success "node 3 accepts no write: $(get_last_line)"
for round in 1 2 3; do
	send_remote_request -X PUT --data "far-$round" && send_request 10.77.0.3 -X PUT --data "near-$round" && [ "$(send_remote_request)" = "far-$round" ] ||
		report_success "only one side serves"
	sleep 4
done
report_failure "two primaries have acknowledged writes for 12 s without an override; account/7 is $(send_remote_request) on east's node 1 and $(send_request 10.77.0.3) on node 3"
