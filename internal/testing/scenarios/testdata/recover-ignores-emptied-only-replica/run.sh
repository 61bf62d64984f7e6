#!/usr/bin/env bash
# A node of a primary with one replica, as after `promote --allow-fewer-replicas`, returns with an empty disk. The standby is healthy.
# `node recover --force` without --lost, as documented for running nodes, must recover the site or name the promotion.
# With CONTROL=1, the node stays down and is named in --lost.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90 flags=()

run_step run_cli local up --shards 5 --memory 256MiB --primary-replicas 1 --standby-replicas 3
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
run_step run_cli local wipe 2
if is_control_run; then flags=(--lost 2); else run_step run_cli local restart 2; fi
sleep 5
run_cli node recover "${flags[@]}" --force >"$directory/step.log" 2>&1 && report_success "$(get_last_line)"
error=$(get_last_line)
run_cli status >"$directory/status.log"
! grep --quiet promote "$directory/step.log" "$directory/status.log" || report_success "$error"
report_failure "neither the command nor status names the promotion: $error; $(grep Next: "$directory/status.log" | head -n 1 | tr -s ' ')"
