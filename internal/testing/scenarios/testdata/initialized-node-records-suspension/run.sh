#!/usr/bin/env bash
# Without a witness, west's nodes 2 and 3 are promoted behind a partition. One initialized machine starts beside east as node 3,
# with another address. `standby suspend` without the override must be refused. CONTROL=1 starts that machine without `init`.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

WITNESS=0 start_cluster 1 "2 3 4" "2 3"
fail_over_behind_partition 3
run_step ip address add 10.77.0.9/32 dev lo
run_step sed -i s/10.77.0.3/10.77.0.9/ "$replacement/plimsoll.toml"
is_control_run || cluster=$replacement run_step run_cli init --node 3
start_process near "$replacement" start --node 3
cluster=$replacement poll_until 25 run_cli standby suspend || report_success "standby suspend is refused: $(get_last_line)"
check_single_primary 1 3
