#!/usr/bin/env bash
# With a witness, the link fails only from the primary to the standby, just after a switchover has offered the handover. CONTROL=1 cuts both directions.
# expected-failure: no site accepts writes
source "$(dirname "$0")/../lib/common.sh" || exit 2

# cut_link_after_offer FAULTS sets FAULTS on the standby's nodes as soon as node 1 reports the offer.
cut_link_after_offer() {
	python3 - "$1" "$(get_address 1 http_address)" $(for node_id in 4 5 6; do get_address "$node_id" http_address; done) <<-'PYTHON'
		import sys, time, urllib.request
		faults, primary_address, *standby_addresses = sys.argv[1:]
		opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
		deadline = time.monotonic() + 10
		while b"has offered the primary role" not in opener.open(f"http://{primary_address}/v1/Admin/GetStatus", b"{}", 5).read():
		    if time.monotonic() > deadline:
		        sys.exit("no offer was seen within 10 s")
		    time.sleep(0.01)
		for address in standby_addresses:
		    opener.open(urllib.request.Request(f"http://{address}/debug/faults", faults.encode(), method="PUT"), timeout=5)
	PYTHON
}
start_switchover_and_cut_link() {
	"$binary" --dir "$cluster" switchover --site east >"$directory/switchover.log" 2>&1 &
	background_pid=$!
	cut_link_after_offer "$1"
}

faults='{"drop_from": [1, 2, 3]}'
! is_control_run || faults='{"drop_from": [1, 2, 3], "drop_to": [1, 2, 3]}'
run_step run_cli local up --memory 256MiB --shards 4 --standby-replicas 3 --witness --fault-controls
# The delay keeps the offer in flight until the cut.
run_step run_cli local link --delay 400ms --from east
run_step run_cli put order/1 accepted
sleep 2
# A busy machine can exceed the lag that a switchover permits, so the command is repeated.
poll_until 35 start_switchover_and_cut_link "$faults" || report_setup_error "no switchover has offered the handover: $(tail -n 1 "$directory/switchover.log")"
poll_until 30 run_cli put --timeout 2s order/2 accepted || {
	run_cli status
	report_failure "no site accepts writes 30 s after the handover offer, although both reach the witness; the switchover shows: $(tail -n 1 "$directory/switchover.log")"
}
has_value order/1 accepted || report_failure "the primary lacks a commit from before the switchover"
report_success "one site accepts writes"
