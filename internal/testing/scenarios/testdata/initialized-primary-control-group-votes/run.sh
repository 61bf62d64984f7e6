#!/usr/bin/env bash
# East's three control nodes continue with the witness behind a partition. Initialized machines replace them beside west and east's
# fourth node, which knows the site's instance ID. West's promotion must be refused.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

start_cluster "1 2 3 4" 5 "1 2 3"
suspend_behind_partition
start_replacements initialized 1 2 3
sleep 5
check_promotion_refused 5
