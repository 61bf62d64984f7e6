#!/usr/bin/env bash
# Two of west's three nodes are promoted behind a partition. Empty machines replace them beside east, which must stay stopped.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

start_cluster 1 "2 3 4" "3 4"
fail_over_behind_partition 3
start_replacements empty 3 4
check_single_primary 1 3
