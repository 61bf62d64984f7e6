#!/usr/bin/env bash
# A deployment has one node, no standby and no witness. A copy of its disk starts with --restored on another machine, while the original runs.
# Only one of them may acknowledge writes. CONTROL=1 leaves the original stopped.
# expected-failure: ^FAIL: both machines acknowledge writes
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2

WITNESS=0 SHARDS=1 start_cluster 1 ""
create_machines 1a
stop_machines 1
copy_disk 1 1a
set_groups 1 1a
start_restored 1a
is_control_run || { start_machines 1; poll_until 60 write_key 1 account/7 original || report_setup_error "the original accepts no write"; }
poll_until 60 write_key 1a account/7 copy || report_success "the copy accepts no write: $(get_last_line)"
! is_control_run || report_success "only the copy acknowledges writes"
poll_until 20 write_key 1 account/7 original || report_success "the original has stopped"
report_failure "both machines acknowledge writes without an override: account/7 is $(read_key 1 account/7) on the original and $(read_key 1a account/7) on the copy"
