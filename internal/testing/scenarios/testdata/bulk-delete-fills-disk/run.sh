#!/usr/bin/env bash
# A node is below min_free_disk, and the operator deletes a prefix whose keys exceed the free space.
# The deletion must not fill the disk with its log and checkpoints. With CONTROL=1, the prefix has a twentieth of the rows.
source "$(dirname "$0")/../lib/common.sh"
clean_up_extra() { umount --lazy "$cluster" 2>/dev/null; }
get_free_mebibytes() { df -m --output=avail "$cluster" | tail -n 1 | tr -d ' '; }
is_disk_space_low() { run_cli status --output json | jq --exit-status '.sites[0].nodes[0].admission.low_disk_space'; }
is_log_released() { [ "$(du -sm "$cluster/data/node-1/wal" | cut -f 1)" -le 64 ]; }
is_checkpoint_blocked() { grep -qs 'storage waits for free space' "$cluster"/logs/*.log; }
# The command can end before its first checkpoint starts.
has_deletion_settled() { is_checkpoint_blocked || { ! kill -0 "$background_pid" && is_log_released; }; }

row_count=100000
! is_control_run || row_count=5000
run_step mkdir "$cluster"
run_step mount -t tmpfs -o size=800M tmpfs "$cluster"
run_step run_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 2GiB
# A small log keeps the free space steady.
run_step sed -i 's/^log_retention = .*/log_retention = "16MiB"/' "$cluster/plimsoll.toml"
run_step run_cli local restart 1
head -c $((row_count * 750)) /dev/urandom | base64 -w 1000 | awk '{ printf "{\"key\":\"event/%s\",\"value\":\"x\"}\n", $0 }' >"$directory/rows.jsonl"
cli_timeout_seconds=120 run_step run_cli import "$directory/rows.jsonl"
poll_until 90 is_log_released || report_setup_error "the log still holds the import after 90 s"
# local up sets min_free_disk to 128 MiB.
run_step fallocate -l $(($(get_free_mebibytes) - 50))M "$cluster/other-data"
wait_until is_disk_space_low
timeout 120 "$binary" --dir "$cluster" delete --prefix event/ >"$directory/probe.log" 2>&1 &
background_pid=$!
poll_until 150 has_deletion_settled || report_failure "the log still holds the deletion after 150 s"
! is_checkpoint_blocked || report_failure "the deletion has filled the disk: a checkpoint waits, and $(get_free_mebibytes) MiB are free"
wait_for_probe_exit
report_success "$(get_last_line), and $(get_free_mebibytes) MiB are free"
