#!/usr/bin/env bash
# Site "east" fails with an unshipped commit, "west" is promoted, and "north" (node 3) is attached in place of "east".
# Then "east" starts again. It must fence itself, and export the commit once it is attached again. CONTROL=1 leaves out "north".
source "$(dirname "$0")/../lib/common.sh" || exit 2
new_config=$cluster/new.toml
run_new_cli() { timeout 40 "$binary" --config "$new_config" "$@"; }
is_limit_in_force() { run_new_cli status | grep -q 'Standby lag.*(limit'; }
is_east_fenced() { run_cli status --output json | jq -e '.sites[] | select(.site == "east") | .role == "FENCED"'; }
has_lost_commit() { [ "$(get_pending_count)" = 1 ]; }

run_step run_cli local up --shards 4 --memory 512MiB --primary-nodes 1 --standby-nodes 1
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
# `local add` only reserves the ports of node 3.
run_step run_cli local add east
run_step run_cli local wipe 3
run_step run_cli local link --cut
run_step run_cli put order/2 accepted
run_step run_cli local kill 1 2
run_step run_cli local link --heal
run_step run_cli local restart 2
run_step run_cli promote --force --allow-unreported-loss
if ! is_control_run; then
	awk -v RS= -v ORS='\n\n' '!/\nid = 1\n/' "$cluster/plimsoll.toml" | grep -v '^joins_later' |
		sed -e 's/"east"/"north"/' -e 's/^role = "primary"/role = "standby"/;t' -e 's/^role = "standby"/role = "primary"/' >"$new_config"
	run_step run_new_cli init --node 3
	"$binary" --config "$new_config" start --node 3 2>"$directory/node-3.log" &
	background_pid=$!
	run_step run_new_cli standby attach
	wait_until is_limit_in_force
fi

run_step run_cli local restart 1
poll_until 30 is_east_fenced || report_failure "the replaced primary has not fenced itself"
if ! is_control_run; then
	! run_cli rejoin --site east >"$directory/rejoin.log" 2>&1 || report_failure "a site that is not attached has rejoined"
	grep -q 'standby attach' "$directory/rejoin.log" || report_failure "the refusal names no next step: $(tail -n 1 "$directory/rejoin.log")"
	run_step run_cli standby suspend --site west
	run_step run_cli standby attach --site west
fi
poll_until 30 run_cli rejoin --site east || report_failure "the attached site cannot rejoin: $(get_last_line)"
poll_until 30 has_lost_commit || report_failure "the reconciliation log has $(get_pending_count) entries, expected 1"
report_success "the replaced primary fenced itself, and exported its commit after it was attached again"
