#!/usr/bin/env bash
# The node that serves `reconcile apply` is paused, and the command must end.
# CONTROL=1 pauses another node.
source "$(dirname "$0")/../lib/common.sh" || exit 2

put_positions() {
	yes "url = \"http://$(get_address 1 http_address)/v1/keys/position\"" | head -n 1500 >"$directory/urls"
	curl --silent --show-error --fail --fail-early --noproxy '*' --request PUT --data-binary value --config "$directory/urls"
}
has_apply_exited() { ! kill -0 "$background_pid" 2>/dev/null; }

run_step run_cli local up --memory 512MiB --shards 3 --standby-replicas 3 --lag-limit 120s
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local link --cut
run_step put_positions
wait_until start_promotion
run_step run_cli local link --heal
run_step run_cli promote --force --site west
run_step run_cli rejoin --site east

"$binary" --endpoints "$(get_address 5 client_address)" reconcile apply --all --include-inserts >"$directory/apply.log" 2>&1 &
background_pid=$!
wait_until run_cli get position
if is_control_run; then run_step run_cli local pause 6; else run_step run_cli local pause 5; fi
wait_until run_cli put order/1 accepted
poll_until 90 has_apply_exited || report_failure "reconcile apply has neither finished nor failed 90 s after its node became silent, although the site serves writes"
report_success "reconcile apply has exited"
