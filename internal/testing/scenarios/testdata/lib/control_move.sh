# Copies of disks from the middle of a move of the control group. It follows machines.sh, and needs FAULT_CONTROLS=1.
signal_machines() { local name; for name in "${@:2}"; do kill -"$1" "${machine_pids[$name]}"; done; }
call_node() { run_on "$1" curl --silent --fail --noproxy '*' --max-time 5 "${@:3}" "http://$(get_ip "$1"):7401$2"; }
set_log_stalled() { wait_until call_node "$1" /debug/faults --request PUT --data "{\"log_stalled\": $2}"; }
# start_control_move NODE LEAVING JOINING succeeds once NODE reports that the placement has JOINING. The removal outlasts its command.
start_control_move() {
	cli_timeout_seconds=2 run_cli_only_on $1 node remove $2
	call_node $1 /v1/Admin/GetStatus --data '{}' | jq --exit-status ".lagging_control_nodes // [] | index($3)"
}
# start_copies_during_move STAYING OTHER LEAVING JOINING GROUP... copies the disks of the control nodes STAYING and LEAVING during `node remove LEAVING`,
# while a stalled log keeps JOINING from becoming a voter. It starts the copies after set_groups GROUP... CONTROL=1 leaves out `node remove`.
start_copies_during_move() {
	create_machines $1a $3a
	set_log_stalled $4 true
	is_control_run || wait_until start_control_move $1 $3 $4
	signal_machines STOP "${@:1:4}"
	copy_disk $1 $1a
	copy_disk $3 $3a
	set_groups "${@:5}"
	start_restored $1a $3a
	signal_machines CONT "${@:1:4}"
	set_log_stalled $4 false
}
