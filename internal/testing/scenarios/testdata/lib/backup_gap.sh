# Source it after common.sh and lost_backup_commit.sh.
is_token_expired() { run_cli watch --endpoints "$(get_address 1 client_address)" --resume "$token" --prefix none --until 0s 2>&1 | grep -q 'older than the change history'; }
has_period_count() { [ "$(run_cli restore "$location" --list | wc -l)" = "$1" ]; }

# lose_commit_before_gap backs up order/2 at restore_time, lets the feed expire unless CONTROL=1, and loses that commit in a promotion.
# The backup is then stopped, and has period_count periods.
lose_commit_before_gap() {
	run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
	run_step run_cli local down
	run_step sed -i 's/^log_retention = .*/log_retention = "1MiB"/' "$cluster/plimsoll.toml"
	run_step run_cli local up
	run_step run_cli put order/1 accepted
	start_backup
	wait_until run_cli restore "$location" --list
	wait_for_backup
	run_step run_cli put replication-marker value
	wait_until has_value replication-marker value --standby

	run_step run_cli standby suspend
	run_step run_cli local link --cut
	run_step run_cli put order/2 lost
	wait_for_backup
	restore_time=$covered_time period_count=1
	if ! is_control_run; then
		stop_backup
		token=$(run_cli watch --snapshot --until 0s | tail -n 1 | jq --raw-output .token)
		head -c 4000000 /dev/urandom >"$directory/value"
		for round in $(seq 150); do
			run_step run_cli put "document/$((round % 20))" --file "$directory/value"
			((round < 60 || round % 10)) || ! is_token_expired || break
		done
		run_step is_token_expired
		start_backup
		poll_until 90 has_period_count $((++period_count)) || report_setup_error "the backup has no base after its outage"
	fi
	stop_backup
	run_step run_cli local kill east
	wait_until run_cli promote --force
	run_step run_cli scan order/
	! grep --quiet order/2 "$directory/step.log" || report_setup_error "the promotion has kept order/2"
}
