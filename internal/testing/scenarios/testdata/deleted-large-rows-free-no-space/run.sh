#!/bin/bash
# Below min_free_disk, the 2,400 large rows of a shard are deleted, which are 99.9% of its bytes. 20,000 small rows stay.
# The control also deletes the small rows.
source "$(dirname "$0")/../lib/common.sh" || exit 2

free_mebibytes=80
source "$script_directory/../lib/low_disk.sh"
full_mebibytes=$(get_table_mebibytes)
run_step delete_keys "$directory/large_keys"
! is_control_run || run_step delete_keys "$directory/small_keys"
timeout_seconds=${TIMEOUT_SECONDS:-90}
poll_until "$timeout_seconds" run_cli put --timeout 2s after-deletion value && report_success "writes are accepted after the deletion; the tables went from $full_mebibytes to $(get_table_mebibytes) MiB"
report_failure "$timeout_seconds s after all but 20,000 rows of one byte were deleted, writes are still refused: the tables went from $full_mebibytes to $(get_table_mebibytes) MiB, and $(get_free_mebibytes) MiB are free"
