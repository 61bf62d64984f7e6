#!/usr/bin/env bash
# `witness remove` runs while the link fails only from the primary to the standby. CONTROL=1 cuts both directions.
# expected-failure: the primary serves no read
source "$(dirname "$0")/../lib/common.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 4 --witness
run_step run_cli put order/1 accepted
wait_until run_cli status --check
if is_control_run; then run_step run_cli local link --cut; else run_step run_cli local link --cut --from east; fi
wait_until run_cli standby suspend
sleep 3
run_step run_cli put order/1 shipped
run_cli witness remove >"$directory/removal.log" 2>&1 && report_failure "the witness was removed without the standby"
sleep 3
poll_until 20 run_cli get --timeout 3s order/1 || {
	run_cli standby suspend
	report_failure "the primary serves no read after the command has failed with: $(tail -n 1 "$directory/removal.log")"
}
report_success "the primary serves after the refused command"
