#!/usr/bin/env bash
# A node of a one-replica primary is restored from a copy that precedes the switchover. The site must fence itself, and the
# loss window of the following promotion must contain the lost commit. CONTROL=1 takes the copy after the switchover.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/former_standby_copy.sh" || exit 2
lose_commit_to_old_copy
is_west_fenced() { run_cli status | grep 'Site west: fenced'; }
poll_until 20 is_west_fenced || report_failure "west has lost history, and has not fenced itself"
promote_east_and_check_loss_window
wait_until run_cli verify
report_success "west has fenced itself and rejoined, and the loss window is not empty"
