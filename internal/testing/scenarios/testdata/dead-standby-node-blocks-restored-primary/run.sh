#!/usr/bin/env bash
# One node of a three-node, one-replica standby is dead, and the others keep its outage log. The primary's directories are then moved with cp.
# The witness and the standby's control group answer and have not restarted, so east must serve without the override. CONTROL=1 keeps node 6 running.
# expected-failure: east serves no read.*the standby's nodes \[6\] are silent
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2
get_refusal_after_lease_wait() { run_cli_on 1 status | grep 'refuses clients' | grep -v 'waits until any lease'; }
start_cluster "1 2 3" "4 5 6"
create_machines 1a 2a 3a
is_control_run || stop_machines 6
sleep 6
wait_until write_key 1 order/1 accepted
sleep 1
SIGNAL=TERM stop_machines 1 2 3
for node in 1 2 3; do copy_disk $node ${node}a; copy_disk ${node}a $node; done
start_restored 1 2 3
if ! poll_until 20 read_key 1 order/1; then
	poll_until 20 get_refusal_after_lease_wait
	report_failure "east serves no read after 20 s: $(get_last_line)"
fi
report_success "east serves without the override"
