#!/usr/bin/env bash
# While the link is cut, a node of a standby with one replica restarts at once with an empty disk. The promotion must be refused
# before it fences the standby. CONTROL=1 keeps the disk, so the promotion succeeds.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=60

run_step run_cli local up --shards 3 --primary-nodes 1 --memory 256MiB
run_step run_cli put order/1 accepted
wait_until run_cli status --check
wait_until has_value order/1 accepted --standby
# The reports of the node's former process matter only if the control leader outlasts it.
run_step run_cli status --output json
node=$(jq '.sites[] | select(.site == "west") | [.shards[].leader] - [.control_leader] | first' "$directory/step.log")
run_step run_cli local link --cut
run_step run_cli local kill "$node"
is_control_run || run_step run_cli local wipe "$node"
run_step run_cli local restart "$node"
if run_cli promote --force --site west >"$directory/step.log" 2>&1; then
	is_control_run || report_failure "the standby was promoted without the shard of node $node"
	report_success "the standby was promoted"
fi
! is_control_run && grep -q 'have no leader\|have not applied its role\|without their rows' "$directory/step.log" || report_failure "the promotion was not refused: $(get_last_line)"
! grep -q 'role=ROLE_FENCED_STANDBY' "$cluster"/logs/node-*.log || report_failure "the refused promotion has fenced the standby"
report_success "the promotion was refused"
