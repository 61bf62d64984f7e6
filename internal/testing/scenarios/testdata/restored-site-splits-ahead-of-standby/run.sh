#!/usr/bin/env bash
# This is restored-site-splits-without-standby with a standby that is behind all copies, and so accepts the history of each.
has_standby=true
source "$(dirname "$0")/../restored-site-splits-without-standby/run.sh"
