#!/usr/bin/env bash
# The link fails after a switchover's handover offer, in a deployment with a witness.
# The offer is lost in the first run, and has arrived in the second. CONTROL=1 leaves out the link failure.
source "$(dirname "$0")/../lib/common.sh" || exit 2

has_offered_handover() { run_cli status | grep -q 'has offered the primary role'; }

for delay_seconds in 0 0.35; do
	run_step run_cli local up --memory 512MiB --shards 4 --standby-replicas 3 --witness
	# The delay makes the round trip after the offer long enough for the next commands.
	run_step run_cli local link --delay 300ms
	run_step run_cli put order/1 accepted
	sleep 2
	"$binary" --dir "$cluster" switchover --site east >"$directory/switchover.log" 2>&1 &
	background_pid=$!
	poll_until 20 has_offered_handover || report_setup_error "no offer was seen: $(tail -n 1 "$directory/switchover.log")"
	sleep "$delay_seconds"
	is_control_run || run_step run_cli local link --cut
	poll_until 30 run_cli put --timeout 2s order/2 accepted || report_failure "no site accepts writes 30 s after the handover offer: $(get_last_line)"
	has_value order/1 accepted || report_failure "the primary lacks a commit from before the switchover"
	[ "$(run_cli status | grep -c '^Site .*: primary')" = 1 ] || report_failure "both sites are primaries"
	{ kill -KILL "$background_pid"; wait "$background_pid"; } 2>/dev/null
	background_pid=
	delete_cluster
done
report_success "one site accepts writes"
