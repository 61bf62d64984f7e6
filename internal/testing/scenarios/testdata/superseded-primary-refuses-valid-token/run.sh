#!/usr/bin/env bash
# The standby is promoted while the link is cut and the lag limit is lifted. A gRPC consumer resumes a token of the new primary on the old one.
# CONTROL=1 leaves the limit in force.
source "$(dirname "$0")/../lib/common.sh" || exit 2

build_probe
run_step run_cli local up --memory 512MiB --shards 2 --primary-nodes 1 --standby-nodes 1
is_control_run || run_step run_cli standby suspend
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local link --cut
run_step run_cli_in_site west promote --force --allow-unreported-loss
wait_until send_http_request 2 /v1/keys/order/1 --fail --request PUT --data-binary accepted
start_probe
wait_for_probe_exit
report_success "$(get_last_line)"
