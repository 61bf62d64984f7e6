#!/usr/bin/env bash
# SIGHUP must not end a node or a continuous backup. A command that SIGHUP or a closed stdout ends must release
# its snapshot, unless nohup keeps it running. CONTROL=1 sends no signal and closes no pipe.
source "$(dirname "$0")/../lib/common.sh" || exit 2
send_hangup() { is_control_run || kill -HUP "$@"; }
has_export_snapshot() { run_cli snapshot list | grep export; }
has_no_export_snapshot() { run_cli snapshot list >"$directory/snapshots" && ! grep export "$directory/snapshots"; }
# export_with_hangup ENV_FLAG prints the exit code of an export that gets SIGHUP while its pipe is full.
export_with_hangup() {
	exec 3< <(exec env "$1" "$binary" --dir "$cluster" export 2>/dev/null)
	local export_pid=$!
	poll_until 20 has_export_snapshot && send_hangup $export_pid
	sleep 0.5
	cat <&3 >/dev/null
	wait $export_pid
	echo $?
}

run_step env --default-signal=HUP "$binary" --dir "$cluster" local up --memory 512MiB --shards 2 --primary-nodes 1 --no-standby
generate_rows 100000 >"$directory/rows.jsonl"
run_step run_cli import "$directory/rows.jsonl"
env --default-signal=HUP "$binary" --dir "$cluster" backup --continuous "$directory/live" >"$directory/backup.log" 2>&1 &
background_pid=$!
wait_until grep 'stored a base' "$directory/backup.log"
run_step send_hangup "$background_pid" "$(run_cli local list --output json | jq '.nodes[0].pid')"
sleep 1
check_step "the node does not serve after SIGHUP" run_cli put key value --timeout 5s
check_step "the continuous backup has exited after SIGHUP" kill -0 "$background_pid"

is_control_run || run_cli export 2>"$directory/export.log" | head -n 1
poll_until 3 has_no_export_snapshot || report_failure "an export into a closed pipe has left its snapshot"
! grep -s Error "$directory/export.log" || report_failure "an export into a closed pipe has printed an error"

exit_code=$(export_with_hangup --default-signal=HUP)
is_control_run || [ "$exit_code" = 1 ] || report_failure "an export has exited with $exit_code after SIGHUP, expected 1"
poll_until 3 has_no_export_snapshot || report_failure "an export has left its snapshot after SIGHUP"
exit_code=$(export_with_hangup --ignore-signal=HUP)
[ "$exit_code" = 0 ] || report_failure "an export under nohup has exited with $exit_code after SIGHUP, expected 0"
report_success "the services run, and no snapshot is left"
