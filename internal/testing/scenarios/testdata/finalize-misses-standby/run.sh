#!/usr/bin/env bash
# The link fails just before `upgrade finalize`, which succeeds without --force. The standby is then promoted without --allow-fewer-replicas.
# CONTROL=1 cuts the link 3 s after the command.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90
has_all_rows() { run_cli scan order/ --timeout 5s >"$directory/rows" && [ "$(grep -c accepted "$directory/rows")" = 32 ]; }

run_step mv "$binary" "$directory/current"
build_release 4ec7aff2 "$binary"
run_step run_cli local up --memory 256MiB --shards 3
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step mv "$directory/current" "$binary"
for node in 1 2 3 4 5 6; do
	run_step run_cli local restart "$node"
	poll_until 60 run_cli status --check || report_setup_error "the cluster is unhealthy after the restart of node $node"
done
wait_until run_cli upgrade finalize --dry-run

is_control_run || run_step run_cli local link --cut
run_cli upgrade finalize >"$directory/step.log" 2>&1 || report_success "finalize does not succeed without the standby: $(get_last_line)"
! is_control_run || { sleep 3; run_step run_cli local link --cut; }
run_step run_cli local kill east
run_step run_cli promote --force
seq --format 'put order/%g accepted' 32 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
site_summary=$(run_cli status --output json | jq --compact-output '.sites[] | select(.site == "west") | {deployment_version, replica_count}')

run_step run_cli local wipe 5
run_step run_cli local restart 5
poll_until 30 has_all_rows || report_failure "after a successful finalize, the promoted site $site_summary lost an acknowledged commit with one disk"
report_success "the commit survived the loss of one disk"
