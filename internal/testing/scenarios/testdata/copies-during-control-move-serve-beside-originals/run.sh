#!/usr/bin/env bash
# East has nodes 1 to 4. The disks of nodes 1 and 3 are copied during `node remove 3`, before the slow node 4 has joined the control group.
# The copies start with --restored beside the standby, while the originals keep the witness. Only one side may acknowledge writes.
# CONTROL=1 copies the disks without `node remove`.
# expected-failure: ^FAIL: both sides acknowledge writes
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2
signal_machines() { local name; for name in "${@:2}"; do kill -"$1" "${machine_pids[$name]}"; done; }
call_node() { run_on "$1" curl --silent --fail --noproxy '*' --max-time 5 "${@:3}" "http://$(get_ip "$1"):7401$2"; }
set_receive_delay() { run_step call_node 4 /debug/faults --request PUT --data "{\"receive_delay_ms\": $1}"; }
is_control_group_moving() { call_node 1 /v1/Admin/GetStatus --data '{}' | jq --exit-status '.lagging_control_nodes // [] | index(4)'; }

FAULT_CONTROLS=1 start_cluster "1 2 3 4" 5
create_machines 1a 3a
set_receive_delay 300
if ! is_control_run; then
	run_cli_only_on 1 node remove 3 >/dev/null 2>&1 &
	wait_until is_control_group_moving
fi
signal_machines STOP 1 2 3 4
copy_disk 1 1a
copy_disk 3 3a
set_groups "1 3 20" "1a 3a 2 4 5"
start_restored 1a 3a
signal_machines CONT 1 2 3 4
set_receive_delay 0
sleep 4
wait_until run_cli_only_on 1 standby suspend
poll_until 15 write_key 2 k/0 copies || report_success "the copies' side accepts no write"
sleep 10
for key in k/{1..8}; do
	write_key 1 $key originals >/dev/null && write_key 2 $key copies >/dev/null &&
		report_failure "both sides acknowledge writes without an override: $key is $(read_key 1 $key) on node 1 and $(read_key 2 $key) on node 2"
done
report_success "only one side acknowledges writes"
