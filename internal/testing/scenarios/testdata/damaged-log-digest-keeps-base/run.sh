#!/usr/bin/env bash
# While the continuous backup is stopped, one bit flips in the value of log_digest in its only base's manifest.json.
# The restarted backup must take a new base, so that later commits can be restored.
# With CONTROL=1, the bit flips in the value of sha256.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/lost_backup_commit.sh" || exit 2
field=log_digest
! is_control_run || field=sha256
flip_bit() {
	python3 - "$location"/base/*/manifest.json "$field" <<'PYTHON'
import sys
data, label = bytearray(open(sys.argv[1], "rb").read()), f'"{sys.argv[2]}": "'.encode()
data[data.rindex(label) + len(label)] ^= 1
open(sys.argv[1], "wb").write(data)
PYTHON
}

run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 400MiB
run_step run_cli put shipment/1 booked
start_backup
wait_until run_cli restore "$location" --list
wait_for_backup
stop_backup
run_step flip_bit
check_backup_recovers
