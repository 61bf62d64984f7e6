#!/usr/bin/env bash
# `node recover --lost 2,3 --force` is repeated after the nodes 2 and 3 have returned empty and become voters.
# Node 1 is cut off from them within 1 s of the second command, and the majority acknowledges a write.
# CONTROL=1 starts the partition 2 s after that command.
source "$(dirname "$0")/../lib/common.sh" || exit 2

set_faults() { run_step send_http_request 1 /debug/faults --fail --request PUT --data "$1"; }

run_step run_cli local up --memory 512MiB --shards 2 --fault-controls --no-standby
wait_until run_cli put order old
wait_until is_primary_replicated
run_step run_cli local wipe 2 3
sleep 1
run_step run_cli node recover --lost 2,3 --force --allow-unreported-loss
run_step run_cli local restart 2 3
wait_until is_primary_replicated
wait_until run_cli status --check
sleep 1
# A refusal is correct too.
run_cli node recover --lost 2,3 --force --allow-unreported-loss
! is_control_run || sleep 2
set_faults '{"drop_to":[2,3],"drop_from":[2,3]}'
wait_until send_http_request 2 /v1/keys/order --fail --max-time 2 --request PUT --data new
if poll_until 12 send_http_request 1 /v1/keys/order --fail --max-time 2 && [ "$(get_last_line)" != new ]; then
	record_failure "node 1 serves alone: it reads '$(get_last_line)' after node 2 has acknowledged 'new'"
fi
set_faults '{}'
sleep 6
if ! poll_until 15 run_cli get order --timeout 2s; then
	record_failure "the site serves no read after the partition"
elif [ "$(get_last_line)" != new ]; then
	record_failure "after the partition the key has '$(get_last_line)', and the log has $(get_pending_count) pending entries"
fi
report_result "the isolated node gives no stale answer, and the write is live"
