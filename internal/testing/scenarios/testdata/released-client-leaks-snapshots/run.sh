#!/usr/bin/env bash
# Eight workers with the Go client of RELEASE (default cf0baf1d) open and close snapshots with a timeout of 1 s. They finish during a link failure, and their Client stays open.
# The link fails for 6 s, which is below the lag limit. In a second cluster, it has a steady delay above their timeout. CONTROL=1 does neither.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/snapshot_workers.sh" || exit 2
run_step mkdir "$directory/release"
git archive "${RELEASE:-cf0baf1d}" | tar -x -C "$directory/release" || report_setup_error "git archive failed"
run_step pushd "$directory/release"
build_snapshot_workers
run_step popd
for link_fault in --cut --delay=1s; do
	cut_link_beside_snapshot_workers -close-delay 1m
	kill "$background_pid"
	sleep 1.2
	run_step run_cli local link --reset
	sleep 3
	wait_until run_cli status --check
	snapshot_count=$(run_cli snapshot list | grep --count report)
	[ "$snapshot_count" = 0 ] || report_failure "after $link_fault, $snapshot_count of the site's 32 snapshots are open, although the workers have closed each one that they received"
	kill -KILL "$background_pid"
	delete_cluster
done
report_success "no snapshot is open"
