#!/usr/bin/env bash
# A partition separates east and the witness from west. East's disk is then copied, and east continues with the witness.
# The copy starts with --restored beside west, which knows no later commit. It must not serve beside its original.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

write_to_copy() { curl --silent --show-error --fail-with-body --noproxy '*' --max-time 3 -X PUT --data copy http://10.77.0.1:7401/v1/keys/account/7; }

start_cluster 1 2 1
cut_link
copy_disk 1
suspend_behind_partition
start_replacements restored 1
poll_until 30 write_to_copy || report_success "the copy accepts no write"
write_value 1 original || report_success "the original has stopped"
report_failure "the copy and its original both acknowledge writes"
