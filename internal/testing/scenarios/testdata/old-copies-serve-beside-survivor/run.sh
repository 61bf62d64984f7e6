#!/usr/bin/env bash
# Two of east's three disks are copied, and the standby then confirms a commit that the copies lack. These two nodes continue with the witness behind a partition.
# The copies start with --restored beside east's third node and west, and must accept no write. CONTROL=1 starts no copies.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

start_cluster "1 2 3" 4 "1 2"
copy_disks 1 2
wait_until has_value account/7 1 --standby
suspend_behind_partition
start_replacements restored 1 2
check_single_primary 3 1
