#!/usr/bin/env bash
# West's disk is copied while it is the primary, and a switchover makes it the standby. It is later promoted behind a partition.
# The copy starts with --restored beside east, which must stay stopped.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2
switch_over() { run_step run_switchover --allow-fewer-replicas; wait_until_healthy; }

start_cluster 1 2 2
switch_over
copy_disk 2
wait_until_healthy
switch_over
wait_until write_value 1 1
sleep 3
fail_over_behind_partition 2
start_replacements restored 2
check_single_primary 1 2
