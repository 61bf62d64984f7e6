#!/usr/bin/env bash
# The link between the sites is cut for 10 s during a Watch with StreamCount 8. Each node serves one other feed. CONTROL=1 leaves the link up.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
run_step run_cli local up --memory 512MiB --shards 8 --standby-nodes 1
start_probe
wait_for_probe_ready
sleep 1
if ! is_control_run; then
	run_step run_cli local link --cut
	sleep 10
	run_step run_cli local link --heal
	wait_until run_cli status --check
fi
wait_for_probe_exit
report_success "$(get_last_line)"
