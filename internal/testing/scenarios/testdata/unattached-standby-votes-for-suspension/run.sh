#!/usr/bin/env bash
# Without a witness, a partition separates the sites, and west is promoted. East's operator follows "Attach a standby" with a new machine that has
# its own address and the node ID NODE (default 3), but omits the flag of `standby suspend`, which must be refused. CONTROL=1 starts no new machine.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

WITNESS=0 start_cluster 1 2 2
fail_over_behind_partition 2
configure_new_standby "${NODE:-3}"
is_control_run || start_new_standby "${NODE:-3}"
check_suspension_refused
