#!/usr/bin/env bash
# Without a witness, a partition separates the sites and west is promoted. During its lease wait, a machine with east's node ID and address
# starts on an empty disk beside west. No command has --allow-unreported-loss. CONTROL=1 leaves out the replacement.
source "$(dirname "$0")/../lib/common.sh" || exit 2
standby=10.77.0.1 primary=10.77.0.2 process_ids=()
clean_up_extra() { { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null; }
run_remotely() { nsenter --net="/proc/$namespace_pid/ns/net" "$@"; }
run_remote_cli() { run_remotely timeout 30 "$binary" --dir "$cluster" --endpoints "$primary:7400" "$@"; }
run_standby_cli() { timeout 30 "$binary" --dir "$cluster" --endpoints "$standby:7400" "$@"; }
send_request() { curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "${@:2}" "http://$1:7401/v1/keys/account/7"; }
send_remote_request() { run_remotely curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 "$@" "http://$primary:7401/v1/keys/account/7"; }
has_own_namespace() { [ "$(readlink "/proc/$namespace_pid/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }

grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
unshare --net sleep 300 &
namespace_pid=$! process_ids+=($!)
wait_until has_own_namespace
run_step ip link add near type veth peer name far netns "$namespace_pid"
run_step ip address add $standby/24 dev near
run_step ip link set near up
for address in $primary; do run_step run_remotely ip address add $address/24 dev far; done
for device in lo far; do run_step run_remotely ip link set $device up; done

run_step run_cli init --primary-hosts $primary --primary-replicas 1 --standby-hosts $standby --shards 4 --no-tls --allow-insecure --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "256MiB"/' "$cluster/plimsoll.toml"
for node in 1 2; do run_step run_cli init --node $node; done
"$binary" --dir "$cluster" start --node 2 2>"$directory/west.log" &
process_ids+=($!)
for arguments in "start --node 1"; do
	nsenter --net="/proc/$namespace_pid/ns/net" "$binary" --dir "$cluster" $arguments 2>>"$directory/remote.log" &
	process_ids+=($!)
done
poll_until 40 run_cli status --check || { cat "$directory"/*.log; report_setup_error "the cluster is not healthy"; }
wait_until send_request $primary -X PUT --data 0
sleep 3

run_step run_remotely ip link set far down
start_seconds=$SECONDS
run_standby_cli promote --force --site west >"$directory/promote.log" 2>&1 &
process_ids+=($!)
wait_until send_request $standby
if ! is_control_run; then
	run_step ip address add $primary/32 dev lo
	run_step mkdir "$directory/replacement"
	sed "s|$cluster/data|$directory/replacement/data|" "$cluster/plimsoll.toml" >"$directory/replacement/plimsoll.toml"
	"$binary" --dir "$directory/replacement" start --node 1 2>"$directory/replacement.log" &
	process_ids+=($!)
fi
wait_until send_request $standby -X PUT --data west-1
elapsed_seconds=$((SECONDS - start_seconds))
old_value=$(send_remote_request) && is_read=true || is_read=false
send_remote_request -X PUT --data east-1 && is_written=true || is_written=false
cat "$directory/promote.log"
! $is_read || report_failure "west has committed account/7 = west-1 $elapsed_seconds s after the cut, and east has then returned $old_value (write acknowledged: $is_written)"
report_success "west has committed $elapsed_seconds s after the cut, and east has then refused the read"
