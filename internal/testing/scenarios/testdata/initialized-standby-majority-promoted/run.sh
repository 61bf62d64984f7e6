#!/usr/bin/env bash
# A partition separates west's node 4 and the witness from the other nodes, which go on working. Initialized machines replace
# west's nodes 2 and 3 beside node 4. Their promotion must be refused.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

start_cluster 1 "2 3 4" 4
cut_link
wait_until write_value 1 1
start_replacements initialized 2 3
check_promotion_refused 4
