#!/usr/bin/env bash
# A site grows from one node to three. Node 1 crashes before its next snapshot of the control group, and the log segment with the
# later control entries is damaged. Node 1 must be rebuilt from the new voters. CONTROL=1 waits for that snapshot.
source "$(dirname "$0")/../lib/common.sh" || exit 2
list_segments() { find "$cluster/data/node-1" -name '*.wal' | sort; }

run_step run_cli local up --no-standby --primary-nodes 1 --shards 1 --memory 400MiB
run_step run_cli local add east
run_step run_cli local add east
head -c 1200000 /dev/urandom >"$directory/document"
# The next snapshot is due 5 s after a start.
run_step run_cli local restart 1
run_step run_cli node add 2 3
run_step run_cli site set-replicas 3
# The first segment has 1 MiB. Damage in the last one would make the node discard its whole log.
run_step run_cli put document --file "$directory/document"
run_step run_cli put order/1 accepted
! is_control_run || sleep 6
run_step run_cli local kill 1
run_step dd if=/dev/urandom of="$(list_segments | head -n 1)" bs=4096 seek=1 count=250 conv=notrunc
run_cli local restart 1 >"$directory/step.log" 2>&1 || report_failure "node 1 refuses to start beside two current voters: $(tail -n 1 "$cluster/logs/node-1.log")"
poll_until 40 run_cli status --check || report_failure "node 1 was not rebuilt: $(tail -n 1 "$cluster/logs/node-1.log")"
grep 'log is unusable' "$cluster/logs/node-1.log"
run_step run_cli local kill 2
poll_until 20 has_value order/1 accepted || report_failure "nodes 1 and 3 do not serve order/1"
report_success "node 1 was rebuilt"
