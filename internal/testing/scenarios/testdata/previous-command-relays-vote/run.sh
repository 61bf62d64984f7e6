#!/usr/bin/env bash
# The scenario unattached-standby-votes-for-suspension, on a deployment of version 5, in which the operator's own machine still has
# the command of 4ec7aff2. Its `standby suspend` without the flag must be refused. CONTROL=1 uses the current command.
# PREVIOUS=standby gives that binary to the new standby instead.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2
command_binary=$binary standby_binary=$binary
is_control_run || declare "${PREVIOUS:-command}_binary=$directory/plimsoll-previous"

build_release 4ec7aff2 "$directory/plimsoll-previous"
WITNESS=0 start_cluster 1 2 2
fail_over_behind_partition 2
configure_new_standby 3
binary=$standby_binary start_new_standby 3
binary=$command_binary check_suspension_refused
