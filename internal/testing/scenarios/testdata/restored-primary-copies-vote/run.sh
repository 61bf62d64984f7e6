#!/usr/bin/env bash
# East continues with the witness behind a partition. Copies of its disks start with --restored beside west, whose promotion must be refused.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

start_cluster "1 2 3" 4 "1 2 3"
copy_disks 1 2 3
suspend_behind_partition
start_replacements restored 1 2 3
sleep 5
check_promotion_refused 4
