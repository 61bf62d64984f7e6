#!/usr/bin/env bash
# A Python process closes its Client and forks at once. The child opens a Client of its own.
# With CONTROL=1, the parent has opened no Client.
# expected-failure: outcomes of
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

run_step run_cli local up --memory 256MiB --shards 4 --no-standby
if is_control_run; then start_python_probe no-client; else start_python_probe closed-client; fi
wait_for_probe_exit
report_success "$(get_last_line)"
