#!/usr/bin/env bash
# Without a witness, a partition separates the sites and west is promoted. During its lease wait, a machine with east's node ID and address
# starts on an empty disk beside west. No command has --allow-unreported-loss. CONTROL=1 leaves out the replacement.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2

WITNESS=0 start_cluster 1 2 1
cut_link
start_seconds=$SECONDS
run_cli_on_node 2 promote --force --site west >"$directory/promote.log" 2>&1 &
process_ids+=($!)
wait_until send_request 2
start_replacements empty 1
wait_until write_value 2 west-1
elapsed_seconds=$((SECONDS - start_seconds))
old_value=$(send_request 1) && is_read=true || is_read=false
write_value 1 east-1 && is_written=true || is_written=false
cat "$directory/promote.log"
! $is_read || report_failure "west has committed account/7 = west-1 $elapsed_seconds s after the cut, and east has then returned $old_value (write acknowledged: $is_written)"
report_success "west has committed $elapsed_seconds s after the cut, and east has then refused the read"
