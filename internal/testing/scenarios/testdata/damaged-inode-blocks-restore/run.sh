#!/usr/bin/env bash
# One bit flips in the inode of the newest log segment of a continuous backup on ext4. `restore --to` must still load
# an earlier state, which does not need that file. CONTROL=1 flips one bit in the file's contents instead.
source "$(dirname "$0")/../lib/common.sh"
source "$script_directory/../lib/lost_backup_commit.sh"
target=$directory/target image=$directory/volume.img volume=$directory/volume location=$directory/volume/backup
run_target_cli() { cluster=$target run_cli "$@"; }
clean_up_extra() { run_target_cli local down --delete; umount "$volume"; } >/dev/null 2>&1
flip_bit() { python3 -c 'import sys; file = open(sys.argv[1], "r+b"); offset = int(sys.argv[2]); file.seek(offset); value = file.read(1)[0]; file.seek(offset); file.write(bytes([value ^ 2]))' "$@"; }

run_step truncate --size 64M "$image"
run_step mkfs.ext4 -q -b 4096 -O metadata_csum "$image"
run_step mkdir "$volume"
run_step mount -o loop "$image" "$volume"
run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
run_step run_cli put order/1 accepted
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
restore_time=$covered_time
sleep 5
stop_backup
segment=$(ls "$location/log" | tail -n 1)
! is_control_run || run_step flip_bit "$location/log/$segment" 30
run_step umount "$volume"
if ! is_control_run; then
	read -r block offset < <(debugfs -R "imap /backup/log/$segment" "$image" 2>/dev/null | sed -n 's/.*block \([0-9]*\), offset \(0x[0-9a-f]*\)/\1 \2/p')
	# Byte 8 of an inode belongs to its access time.
	run_step flip_bit "$image" $((block * 4096 + offset + 8))
fi
run_step mount -o loop "$image" "$volume"
echo "unreadable files: $(find "$location" -type f -exec cat {} + 2>&1 >/dev/null)"

run_step run_target_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 512MiB
run_cli restore "$location" --list >"$directory/step.log" 2>&1 || record_failure "--list fails: $(get_last_line)"
run_target_cli restore "$location" --to "$restore_time" >"$directory/step.log" 2>&1 || record_failure "restore to 5 s before the damaged segment fails: $(get_last_line)"
cli_timeout_seconds=4 run_cli backup --continuous "$location" >"$directory/step.log" 2>&1
(($? == 124)) || record_failure "the backup exits: $(get_last_line)"
is_control_run || rm "$location/log/$segment"
report_result "the earlier state is restorable"
