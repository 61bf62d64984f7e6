#!/usr/bin/env bash
# A deployment has one node, no standby and no witness. A copy of its disk starts with --restored on another machine, while the original runs.
# The copy must serve only after the override, which the operator gives once the original is stopped.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/machines.sh" || exit 2

names_override() { "$@" 2>&1 | grep 'still serve; if whoever does not answer is stopped.*plimsoll standby suspend --allow-unreported-loss'; }
require_refusal() {
	! poll_until 5 write_key 1a account/7 copy || report_failure "the copy acknowledges a write without the override"
	poll_until 60 names_override run_cli_on 1a status || report_failure "status does not name the override"
	poll_until 20 names_override write_key 1a account/7 copy || report_failure "the refusal of a write does not name the override"
	poll_until 20 names_override read_key 1a account/7 || report_failure "the refusal of a read does not name the override"
	poll_until 20 names_override run_cli_on 1a standby suspend || report_failure "standby suspend does not ask for the override"
}

WITNESS=0 SHARDS=1 start_cluster 1 ""
create_machines 1a
stop_machines 1
copy_disk 1 1a
set_groups 1 1a
start_restored 1a
start_machines 1
poll_until 60 write_key 1 account/7 original || report_failure "the original accepts no write after an ordinary restart"
require_refusal
stop_machines 1a
start_machines 1a
require_refusal

stop_machines 1
run_step run_cli_on 1a standby suspend --allow-unreported-loss
poll_until 60 write_key 1a account/7 copy || report_failure "the copy accepts no write after the override: $(get_last_line)"
stop_machines 1a
start_machines 1a
poll_until 60 write_key 1a account/7 restarted || report_failure "the copy accepts no write after a restart: $(get_last_line)"
report_success "the copy serves only after the override"
