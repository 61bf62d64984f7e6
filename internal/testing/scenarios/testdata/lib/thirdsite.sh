# Setup of the scenarios in which a third site replaces the standby. It follows common.sh.
new_config=$cluster/new.toml north_pid=
run_new_cli() { timeout 30 "$binary" --config "$new_config" "$@"; }
clean_up_extra() { [ -z "$north_pid" ] || kill -KILL "$north_pid"; }
is_link_silent() { run_cli_in_site east status --output json | jq --exit-status '.sites[] | select(.site == "east") | .link_silent'; }
has_north_commit() { [ "$(send_http_request 3 '/v1/keys/order/1?standby=true')" = shipped ]; }

# replace_paused_standby leaves west (node 2) paused with order/1 = accepted, and north (node 3) attached with order/1 = shipped.
replace_paused_standby() {
	run_step run_cli local up --shards 4 --memory 256MiB --primary-nodes 1 --standby-nodes 1
	run_step run_cli put order/1 accepted
	wait_until has_value order/1 accepted --standby
	# `local add` only reserves the ports of node 3.
	run_step run_cli local add west
	run_step run_cli local wipe 3
	awk -v RS= -v ORS='\n\n' '!/\nid = 2\n/' "$cluster/plimsoll.toml" | grep -v '^joins_later' | sed 's/"west"/"north"/' >"$new_config"
	run_step run_new_cli init --node 3
	"$binary" --config "$new_config" start --node 3 2>"$directory/node-3.log" &
	north_pid=$!
	disown "$north_pid"
	run_step run_cli standby suspend
	run_step run_cli local pause 2
	# The reply to a heartbeat that is still in flight would tell west of its replacement.
	wait_until is_link_silent
	run_step run_new_cli standby attach --site east
	run_step run_new_cli put order/1 shipped
	wait_until has_north_commit
	wait_until run_new_cli status --check
}
