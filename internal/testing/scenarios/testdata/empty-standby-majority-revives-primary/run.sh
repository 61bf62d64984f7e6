#!/usr/bin/env bash
# A partition leaves one of west's three nodes beside east. The other two are promoted, with the witness (or with WITNESS=0 alone).
# East's operator follows "Reboot, replace or remove a standby machine", and starts two empty machines with the IDs and addresses of the silent ones.
# No command has --allow-unreported-loss, so east must stay stopped. CONTROL=1 leaves out the replacements.
source "$(dirname "$0")/../lib/common.sh" || exit 2
east=10.77.0.1 west_2=10.77.0.2 west_3=10.77.0.3 west_4=10.77.0.4 witness=10.77.0.5 process_ids=()
clean_up_extra() { { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null; }
run_remotely() { nsenter --net="/proc/$namespace_pid/ns/net" "$@"; }
run_remote_cli() { run_remotely timeout 40 "$binary" --dir "$cluster" --endpoints "$west_3:7400,$west_4:7400" "$@"; }
send_request() { curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "$@" "http://$east:7401/v1/keys/account/7"; }
send_remote_request() { run_remotely curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "$@" "http://$west_3:7401/v1/keys/account/7"; }
has_own_namespace() { [ "$(readlink "/proc/$namespace_pid/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }
is_east_stopped() { ! send_request; }
promote_west() { run_remote_cli promote --force --site west --allow-fewer-replicas && send_remote_request -X PUT --data west-0; }

grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
unshare --net sleep 300 &
namespace_pid=$! process_ids+=($!)
wait_until has_own_namespace
run_step ip link add near type veth peer name far netns "$namespace_pid"
for address in $east $west_2; do run_step ip address add $address/24 dev near; done
run_step ip link set near up
for address in $west_3 $west_4 $witness; do run_step run_remotely ip address add $address/24 dev far; done
for device in lo far; do run_step run_remotely ip link set $device up; done

witness_flags=(--witness $witness) remote_commands=("start --node 3" "start --node 4" "witness start")
[ "${WITNESS:-1}" = 1 ] || { witness_flags=(); unset 'remote_commands[2]'; }
run_step run_cli init --primary-hosts $east --primary-replicas 1 --standby-hosts $west_2,$west_3,$west_4 --standby-replicas 3 "${witness_flags[@]}" \
	--shards 4 --no-tls --allow-insecure --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
for node in 1 2 3 4; do run_step run_cli init --node $node; done
for node in 1 2; do
	"$binary" --dir "$cluster" start --node $node 2>"$directory/node-$node.log" &
	process_ids+=($!)
done
for arguments in "${remote_commands[@]}"; do
	nsenter --net="/proc/$namespace_pid/ns/net" "$binary" --dir "$cluster" $arguments 2>>"$directory/remote.log" &
	process_ids+=($!)
done
poll_until 40 run_cli status --check || report_setup_error "the cluster is not healthy"
wait_until send_request -X PUT --data 0
sleep 3

run_step run_remotely ip link set far down
poll_until 40 promote_west || report_setup_error "west was not promoted"
wait_until is_east_stopped
if ! is_control_run; then
	run_step mkdir "$directory/replacement"
	sed "s|$cluster/data|$directory/replacement/data|" "$cluster/plimsoll.toml" >"$directory/replacement/plimsoll.toml"
	for node in 3 4; do
		run_step ip address add 10.77.0.$node/32 dev lo
		"$binary" --dir "$directory/replacement" start --node $node 2>"$directory/replacement-$node.log" &
		process_ids+=($!)
	done
fi
poll_until 40 send_request -X PUT --data east-0 || report_success "east accepts no write"
for round in 1 2 3 4; do
	send_request -X PUT --data "east-$round" && send_remote_request -X PUT --data "west-$round" && [ "$(send_request)" = "east-$round" ] ||
		report_success "only one site serves"
	sleep 4
done
report_failure "both sites have acknowledged writes for 16 s without an override; account/7 is $(send_request) in east and $(send_remote_request) in west"
