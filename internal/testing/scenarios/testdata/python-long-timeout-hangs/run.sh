#!/usr/bin/env bash
# A Python program passes timeout=sys.maxsize or 1e10, because the client refuses an infinite timeout. The cluster is healthy.
# With CONTROL=1, the timeout is 1e9 seconds.
# expected-failure: timeout=
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 4 --no-standby
if is_control_run; then start_python_probe 1e9; else start_python_probe 1e10 9223372036854775807; fi
wait_for_probe_exit
report_success "$(get_last_line)"
