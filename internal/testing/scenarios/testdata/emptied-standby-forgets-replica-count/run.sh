#!/usr/bin/env bash
# A standby loses all of its disks after `site set-replicas 3`. CONTROL=1 only restarts it.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90

get_replica_count() { run_cli status --output json | jq --exit-status '.sites[] | select(.site == "west") | .replica_count'; }

run_step run_cli local up --memory 512MiB --shards 2
run_step run_cli site set-replicas 3 --site west
# The standby can read this only after the primary has heard from it again.
run_step run_cli put replication-marker first
wait_until has_value replication-marker first --standby
if is_control_run; then run_step run_cli local kill west; else run_step run_cli local wipe west; fi
is_control_run || run_step run_cli standby suspend --allow-unreported-loss
run_step run_cli local restart west
run_step run_cli put replication-marker second --timeout 60s
poll_until 60 has_value replication-marker second --standby || report_setup_error "the standby has not caught up"
wait_until get_replica_count
[ "$(get_last_line)" = 3 ] || report_failure "the standby's replica count is $(get_last_line), expected 3"
report_success "the standby has kept its replica count"
