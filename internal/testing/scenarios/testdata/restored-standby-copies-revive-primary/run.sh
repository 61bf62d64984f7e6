#!/usr/bin/env bash
# West is promoted behind a partition. Copies of its disks start with --restored beside east, which must stay stopped.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

start_cluster 1 "2 3 4" "2 3 4"
copy_disks 2 3 4
fail_over_behind_partition 3
start_replacements restored 2 3 4
check_single_primary 1 3
