# Steps that leave east in a rejoin with lost commits that it has not exported. Source it after common.sh.
commit_count=60

is_east_standby() { run_cli status | grep -q 'Site east: standby'; }

# commit_behind_cut_link writes commit_count large rows that the standby does not get.
commit_behind_cut_link() {
	local index
	run_step run_cli put marker value
	wait_until has_value marker value --standby
	run_step run_cli local link --cut
	for index in $(seq $commit_count); do
		head -c 300000 /dev/urandom >"$directory/value"
		run_step send_http_request 1 "/v1/keys/row/%7B$index%7D" --fail -X PUT --data-binary "@$directory/value"
	done
}

# start_slow_rejoin BANDWIDTH RESTARTED_NODES REJOIN_FLAG... promotes west, and starts the rejoin of east as background_pid.
# BANDWIDTH stands for a larger volume of lost commits.
start_slow_rejoin() {
	run_step run_cli local kill east
	wait_until start_promotion
	run_step run_cli local link --heal --bandwidth "$1"
	run_step run_cli local restart $2
	wait_until run_cli promote --force --site west
	wait_until run_cli rejoin --site east "${@:3}" --dry-run
	"$binary" --dir "$cluster" rejoin --site east "${@:3}" >"$directory/rejoin.log" 2>&1 &
	background_pid=$!
	wait_until is_east_standby
}
