#!/usr/bin/env bash
# West has three nodes and one replica, which is the default, and is promoted behind a partition. Beside east, a copy of node 2 starts with --restored,
# and an empty machine starts as node 3. East must stay stopped. CONTROL=1 leaves out the empty machine.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

STANDBY_REPLICAS=1 start_cluster 1 "2 3 4" "2 3 4"
copy_disks 2
fail_over_behind_partition 3
CONTROL=0 start_replacements restored 2
start_replacements empty 3
poll_until 15 send_request 1 || report_success "east stays stopped"
report_failure "east reads $(get_last_line) after west has acknowledged $(send_request 3)"
