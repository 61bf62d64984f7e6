#!/usr/bin/env bash
# A shard with two voters, as during a promoted site's growth from 1 to 3 replicas, gets an empty disk on its follower while the leader runs.
# The shard has lost its majority. `status` must not call the site available, and must name `node recover`, which must help.
# CONTROL=1 replaces the leader's disk instead.
source "$(dirname "$0")/../lib/common.sh" || exit 2
is_site_unavailable() { run_cli status | tee "$directory/status.txt" | grep '^Site east: primary, unavailable'; }
node=2
! is_control_run || node=1

run_step run_cli local up --shards 1 --memory 512MiB --primary-replicas 2 --witness
wait_until run_cli put start-marker value
wait_until has_value start-marker value --standby
wait_until run_cli status --check
run_step run_cli local wipe $node
run_step run_cli local restart $node
! has_value start-marker value || report_setup_error "the shard serves reads"
poll_until 10 is_site_unavailable || record_failure "every read times out, but status says: $(head -n 1 "$directory/status.txt")"
grep -q 'node recover' "$directory/status.txt" || record_failure "status does not name node recover"
! send_http_request 3 /readyz --fail || record_failure "/readyz of node 3 gives 200"
check_step "node recover fails" run_cli node recover --force
check_step "the row is missing after the recovery" has_value start-marker value
report_result "status reports the lost majority"
