#!/usr/bin/env bash
# The witness's disk fills, and the standby is then lost and suspended. It needs root, for a tmpfs. CONTROL=1 leaves the disk empty.
source "$(dirname "$0")/../lib/common.sh" || exit 2
disk=$directory/disk
clean_up_extra() { umount --lazy "$disk" 2>/dev/null; }
# A replacement of the state file frees a page, so the disk is filled until a write has failed.
fill_disk() { cat /dev/zero >>"$disk/other-data"; grep 'no space left' "$cluster/logs/witness.log"; }

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1 --witness
run_step run_cli local kill witness
run_step mkdir "$disk"
run_step mount -t tmpfs -o size=1M tmpfs "$disk"
run_step mv "$cluster/data/witness" "$disk/witness"
run_step ln -s "$disk/witness" "$cluster/data/witness"
run_step run_cli local restart witness
run_step run_cli put order/1 accepted
wait_until run_cli status --check
is_control_run || wait_until fill_disk
is_control_run || poll_until 30 is_status_failing || report_failure "status --check passes, although the witness cannot write"

run_step run_cli local kill west
poll_until 20 run_cli standby suspend || report_failure "the witness does not vote on a full disk: $(get_last_line)"
# The lease lasts 2.5 s.
sleep 3
poll_until 20 run_cli put --timeout 3s order/1 shipped || report_failure "the primary gets no lease from a witness on a full disk"
rm -f "$disk/other-data"
run_step run_cli local restart west
poll_until 30 run_cli status --check || report_failure "the witness has not recovered with free space: $(get_last_line)"
report_success "the witness has voted on a full disk, and has recovered"
