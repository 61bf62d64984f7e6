#!/usr/bin/env bash
# This is restored-shard-splits-without-standby, in which two of the restored disks are then replaced, one at a time.
replaced_nodes="1 2"
source "$(dirname "$0")/../restored-shard-splits-without-standby/run.sh"
