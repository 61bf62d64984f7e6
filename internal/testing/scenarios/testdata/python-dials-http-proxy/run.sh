#!/usr/bin/env bash
# A Python program runs with http_proxy and https_proxy set, as for package downloads. That proxy does not reach the nodes.
# With CONTROL=1, the variables are not set.
# expected-failure: the Python client fails
source "$(dirname "$0")/../lib/common.sh"
source "$script_directory/../lib/python.sh"

unset http_proxy https_proxy no_proxy HTTP_PROXY HTTPS_PROXY NO_PROXY
run_step run_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 512MiB
is_control_run || export http_proxy=http://127.0.0.1:9 https_proxy=http://127.0.0.1:9
run_step run_cli put go written

check_step "the Python client fails, although the Go client works" "$python" -c '
import sys
import plimsoll

with plimsoll.Client(sys.argv[1], timeout=10) as db:
    db.put(b"python", b"written")' "$(list_endpoints)"
report_success "the Python client connects to the nodes directly"
