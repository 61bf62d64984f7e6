#!/usr/bin/env bash
# Two of east's three nodes continue with the witness behind a partition. Initialized machines replace them beside west, whose promotion must be refused.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

start_cluster "1 2 3" 4 "1 2"
suspend_behind_partition
start_replacements initialized 1 2
check_promotion_refused 4
