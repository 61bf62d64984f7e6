#!/usr/bin/env bash
# The upgrade is finalized with --force while the standby is down. The standby returns with 4ec7aff2, and its rolling upgrade
# begins with node 4. Its other nodes must keep running, and it must catch up once they are upgraded. CONTROL=1 omits the finalization.
source "$(dirname "$0")/../lib/common.sh" || exit 2

previous_binary=$directory/plimsoll-previous
build_release 4ec7aff2 "$previous_binary"
binary=$previous_binary run_step run_cli local up --shards 4 --memory 400MiB --standby-replicas 3
for node_id in 1 2 3; do
	run_step run_cli local restart $node_id
	wait_until run_cli status --check
done
run_step run_cli put marker value
wait_until has_value marker value --standby
run_step run_cli standby suspend
run_step run_cli local kill west
is_control_run || run_step run_cli upgrade finalize --force
binary=$previous_binary run_step run_cli local restart west
run_step run_cli local restart 4
compressible_value=$(head -c 20000 /dev/zero | tr '\0' x)
for index in $(seq 40); do
	run_step run_cli put "document/$index" "$compressible_value"
	sleep 0.5
done
# An error that names the version is a correct refusal.
if grep -h '^Error\|^panic' "$cluster"/logs/node-[56].log | grep -v version >"$directory/step.log"; then
	report_failure "a node of 4ec7aff2 got data in a newer format from its own site: $(get_last_line)"
fi
run_step run_cli local restart 5
run_step run_cli local restart 6
poll_until 60 has_value document/40 "$compressible_value" --standby || report_failure "the upgraded standby did not catch up in 60 s"
report_success "no node took a newer format for damage, and the upgraded standby caught up"
