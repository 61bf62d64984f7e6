#!/usr/bin/env bash
# A one-replica primary node is restored from a copy that precedes the switchover.
# The loss window of the following promotion must contain the lost commit. CONTROL=1 takes the copy after the switchover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/former_standby_copy.sh" || exit 2
lose_commit_to_old_copy
sleep 8
run_cli status | sed -n '/^Problems/,$p'
promote_east_and_check_loss_window
report_success "the window is not empty"
