# Setup of the scenarios in which the link fails during a handover. Source it after common.sh.

is_in_status() { run_cli status | grep -qF "$1"; }

# interrupt_handover commits order/1, starts a switchover from east as background_pid, and cuts the link before west can take over.
# With CONTROL=1 it leaves out the cut.
interrupt_handover() {
	run_step run_cli local up --memory 512MiB --shards 4 --standby-replicas 3
	run_step run_cli put order/1 accepted
	wait_until has_value order/1 accepted --standby
	wait_until run_cli status --check
	# West takes over three one-way delays after the offer. A switchover is refused unless the lag, which includes two, is below 1 s.
	run_step run_cli local link --delay 200ms
	sleep 2
	"$binary" --dir "$cluster" switchover --site east >"$directory/switchover.log" 2>&1 &
	background_pid=$!
	# `status` can take longer than those delays. The offer follows the fence without the link, because the last commit is confirmed.
	poll_until 20 grep 'fence=SWITCHOVER' "$cluster"/logs/node-[123].log || report_setup_error "the switchover has not begun: $(tail -n 1 "$directory/switchover.log")"
	is_control_run && return
	run_step run_cli local link --cut
	wait_until is_in_status 'has offered the primary role'
}
