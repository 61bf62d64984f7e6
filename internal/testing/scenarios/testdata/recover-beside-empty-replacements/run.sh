#!/usr/bin/env bash
# Two of east's three nodes continue with the witness behind a partition. Empty machines replace them beside the third node and west.
# `node recover` without the override must start no timeline there while the witness is silent.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

start_cluster "1 2 3" 4 "1 2"
suspend_behind_partition
start_replacements empty 1 2
sleep 5
cli_timeout_seconds=45 run_cli node recover --lost 1,2 --force 2>&1 | tail -n 2
check_single_primary 3 1
