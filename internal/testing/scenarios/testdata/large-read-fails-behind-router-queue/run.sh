#!/usr/bin/env bash
# `export` reads 4 MB over a link of 2 Mbit/s, with a loss-based congestion control. The router queues 1,000 packets,
# which is Linux's default queue length. With CONTROL=1, it queues 50 ms. It needs tc.
source "$(dirname "$0")/../lib/common.sh" || exit 2
slow_device=to-client
source "$script_directory/../lib/router.sh" || exit 2

head -c 1000000 /dev/urandom >"$directory/value"
for index in 1 2 3 4; do run_step run_cli put "document/$index" --file "$directory/value"; done

start_time=$SECONDS
timeout 120 nsenter -t "$client_id" -n "$binary" --dir "$cluster" export --prefix document/ >"$directory/rows" 2>"$directory/step.log" ||
	report_failure "export failed after $((SECONDS - start_time)) s: $(get_last_line)"
[ "$(wc -l <"$directory/rows")" = 4 ] || report_setup_error "export has not printed 4 rows"
report_success "export took $((SECONDS - start_time)) s"
