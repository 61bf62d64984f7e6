#!/bin/bash
# A site with a TTL is detached, so it records deletions and has no standby. With CONTROL=1, it is not detached.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/detach.sh" || exit 2
cli_function=run_cli
has_no_events() { "$cli_function" export --prefix event/ >"$directory/events" && [ ! -s "$directory/events" ]; }

run_step run_cli local up --shards 4 --primary-nodes 1 --no-standby --memory 256MiB
run_step run_cli policy set --prefix event/ --ttl 1s
if ! is_control_run; then
	detach_site east --allow-unreported-loss
	cli_function=run_detached_cli
fi
wait_until "$cli_function" put event/1 arrived
poll_until 62 has_no_events || report_failure "a row with a TTL of 1 s remains after a minute"
report_success "the row has expired"
