# A continuous backup that has stored a commit which a promotion loses. Source it after common.sh.
location=$directory/backup cli_timeout_seconds=60

get_time() { date --utc +%FT%T.%NZ; }
is_time_covered() { run_cli restore "$location" --dry-run --to "$1"; }
has_two_periods() { [ "$(run_cli restore "$location" --list | wc -l)" = 2 ]; }
# start_backup [SEGMENT_INTERVAL]
start_backup() {
	"$binary" --dir "$cluster" backup --continuous "$location" --segment-interval "${1:-1s}" 2>>"$directory/backup.log" &
	background_pid=$!
}
stop_backup() {
	kill "$background_pid"
	wait "$background_pid"
	background_pid=
}
# wait_for_backup waits until the backup has every earlier commit, and sets covered_time to a time after them.
wait_for_backup() {
	# A restore may lack the commits from shortly before its time.
	sleep 2
	covered_time=$(get_time)
	poll_until 60 is_time_covered "$covered_time" || report_setup_error "the backup does not cover $covered_time"
}
# lose_stored_commit KEY writes KEY on east alone, lets the backup store it, stops the backup and promotes west.
lose_stored_commit() {
	run_step run_cli standby suspend
	run_step run_cli local link --cut
	run_step run_cli put "$1" lost
	wait_for_backup
	stop_backup
	run_step run_cli local kill east
	wait_until run_cli promote --force
}
# wait_for_new_base starts the backup again, which needs a new base after lose_stored_commit.
wait_for_new_base() {
	start_backup
	poll_until 60 has_two_periods || report_setup_error "the backup has no new base"
}
