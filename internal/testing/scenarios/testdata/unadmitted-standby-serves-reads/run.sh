#!/usr/bin/env bash
# A partition separates east from west and the witness. East acknowledges one more commit, and west is promoted without it. A machine with
# west's node ID and address then starts on an empty disk beside east. It has no vote, so it must serve no read, also at an explicit timestamp.
# CONTROL=1 leaves out the replacement.
source "$(dirname "$0")/../lib/common.sh" || exit 2
east=10.77.0.1 west=10.77.0.2 witness=10.77.0.3 process_ids=()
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
unshare --net sleep 300 &
namespace_pid=$! process_ids+=($!)
wait_until has_own_namespace
run_step ip link add near type veth peer name far netns "$namespace_pid"
run_step ip address add $east/24 dev near
run_step ip link set near up
for address in $west $witness; do run_step run_remotely ip address add $address/24 dev far; done
for device in lo far; do run_step run_remotely ip link set $device up; done

run_step run_cli init --primary-hosts $east --primary-replicas 1 --standby-hosts $west --witness $witness --shards 4 --no-tls --allow-insecure --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
for node in 1 2; do run_step run_cli init --node $node; done
"$binary" --dir "$cluster" start --node 1 2>"$directory/east.log" &
process_ids+=($!)
for arguments in "start --node 2" "witness start"; do
	nsenter --net="/proc/$namespace_pid/ns/net" "$binary" --dir "$cluster" $arguments 2>>"$directory/remote.log" &
	process_ids+=($!)
done
poll_until 40 run_cli status --check || { cat "$directory"/*.log; report_setup_error "the cluster is not healthy"; }
wait_until send_request $east -X PUT --data 0
sleep 3
call_east() { curl --silent --noproxy '*' --max-time 5 --data "$2" "http://$east:7401/v1/KeyValue/$1"; }
call_west() { run_remotely curl --silent --noproxy '*' --max-time 5 --data "$2" "http://$west:7401/v1/KeyValue/$1"; }
request=$(call_east Begin '{}' | jq --compact-output --arg key "$(printf lost/1 | base64)" \
	'{transaction_id, read_point: {timeline: .read_point.timeline}, mutations: [{kind: "PUT", key: $key, value: "YQ=="}]}')
run_step run_remotely ip link set far down
timestamp=$(call_east Commit "$request" | jq --raw-output --exit-status .commit_timestamp) || report_setup_error "east has not acknowledged the commit"
run_step promote_west
wait_until is_east_stopped
if ! is_control_run; then
	run_step ip address add "${ADDRESS:-$west}/32" dev lo
	run_step mkdir "$directory/replacement"
	sed "s|$west|${ADDRESS:-$west}|; s|$cluster/data|$directory/replacement/data|" "$cluster/plimsoll.toml" >"$directory/replacement/plimsoll.toml"
	[ -z "${ADDRESS:-}" ] || run_step "$binary" --dir "$directory/replacement" init --node 2
	"$binary" --dir "$directory/replacement" start --node 2 2>"$directory/replacement.log" &
	process_ids+=($!)
fi
read_request=$(jq --compact-output --arg timestamp "$timestamp" '{keys: [.mutations[0].key], read_point: (.read_point + {standby: true, $timestamp})}' <<<"$request")
is_served() { curl --silent --noproxy '*' --max-time 2 --data "$read_request" "http://$west:7401/v1/KeyValue/Get" | jq --compact-output 'select(.values[0].found) | {values, age_ms: .read_point.age_ms}' | grep found; }
run_remote_cli get lost/1 && report_setup_error "west has the commit"
poll_until 15 is_served || report_success "no standby serves the lost commit"
reply=$(get_last_line)
run_cli status | grep '^Site west'
report_failure "a standby without a vote returns lost/1, which the promotion has lost: $reply"
