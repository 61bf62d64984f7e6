#!/usr/bin/env bash
# With auto_suspend_delay, the standby is promoted while the link is cut. Clients of both sites then insert the same key.
# CONTROL=1 leaves out that setting.
# expected-failure: ^FAIL: both sites acknowledged the insertion of one key, more than a lag limit after the promotion$
source "$(dirname "$0")/../lib/common.sh" || exit 2

insert_key() { send_http_request "$1" /v1/keys/order/1 --fail --request PUT --header 'If-None-Match: *' --data-binary "node $1"; }

flags=(--auto-suspend-delay 3s --witness)
! is_control_run || flags=()
run_step run_cli local up --memory 512MiB --shards 4 "${flags[@]}"
run_step run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli local link --cut
wait_until run_cli promote --force
wait_until insert_key 4
# This exceeds the lag limit of 10 s.
sleep 11
! poll_until 10 insert_key 1 || report_failure "both sites acknowledged the insertion of one key, more than a lag limit after the promotion"
report_success "the old primary acknowledged no write"
