#!/usr/bin/env bash
# `node recover --lost 2,3 --force` runs twice in a row, as after an interruption. The nodes 2 and 3 then start with empty disks
# and become voters, and node 1 is cut off from them within 10 s of the second command.
# CONTROL=1 runs the command once.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

set_faults() { run_step send_http_request 1 /debug/faults --fail --request PUT --data "$1"; }
put_value() { send_http_request "$1" "/v1/keys/$2" --fail --max-time 2 --request PUT --data "$3"; }
get_value() { send_http_request "$1" "/v1/keys/$2" --fail --max-time 2; }

run_step run_cli local up --memory 512MiB --shards 2 --fault-controls --no-standby
wait_until run_cli put order old
wait_until is_primary_replicated
run_step run_cli local wipe 2 3
sleep 1
run_step run_cli node recover --lost 2,3 --force --allow-unreported-loss
is_control_run || run_step run_cli node recover --lost 2,3 --force --allow-unreported-loss
run_step run_cli local restart 2 3
wait_until is_primary_replicated
wait_until run_cli status --check
sleep 1
set_faults '{"drop_to":[2,3],"drop_from":[2,3]}'
wait_until put_value 2 order new
if poll_until 12 get_value 1 order && [ "$(get_last_line)" != new ]; then
	record_failure "node 1 serves alone: it reads '$(get_last_line)' after node 2 has acknowledged 'new'"
	! poll_until 5 put_value 1 invoice paid || ! poll_until 5 put_value 2 invoice cancelled || record_failure "both sides acknowledge writes"
fi
report_result "the isolated node gives no stale answer"
