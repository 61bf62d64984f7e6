#!/usr/bin/env bash
# A command runs while its node's disk is full, and the node is then killed. The audit log must list the command.
# It needs root, for a tmpfs.
source "$(dirname "$0")/../lib/common.sh" || exit 2
data_directory=$cluster/data/node-1
clean_up_extra() { umount --lazy "$data_directory" 2>/dev/null; }

run_step run_cli local up --shards 1 --primary-nodes 1 --no-standby --memory 512MiB
run_step run_cli local down
run_step rm -r "$data_directory"
run_step mkdir "$data_directory"
run_step mount -t tmpfs -o size=300M tmpfs "$data_directory"
run_step run_cli init --node 1
run_step run_cli local up
run_step run_cli put invoice/1 due
is_control_run || cat /dev/zero >"$data_directory/filler" 2>/dev/null
run_step run_cli export --prefix invoice/
run_step run_cli local kill 1
run_step rm -f "$data_directory/filler"
run_step run_cli local restart 1
wait_until run_cli audit
grep -q 'plimsoll export' "$directory/step.log" || report_failure "the audit log lacks the export"
report_success "the audit log lists the export"
