#!/usr/bin/env bash
# The upgrade is finalized with --force while the standby is down, and the standby then boots with release 4ec7aff2.
# It gets no rows. It must grant leases, and vote for a suspension without the override. CONTROL=1 boots it with the new binary.
source "$(dirname "$0")/../lib/common.sh" || exit 2

previous_binary=$directory/plimsoll-4ec7aff2
are_reads_refused() { send_http_request 1 /v1/keys/order/1 | grep 'no read lease'; }
has_link() { run_cli status --output json | jq --exit-status '.sites[] | select(.site == "east") | .link_silent == false'; }

build_release 4ec7aff2 "$previous_binary"
binary=$previous_binary run_step run_cli local up --memory 512MiB --shards 4 --standby-nodes 1
run_step run_cli put order/1 accepted
for node in 1 2 3; do
	run_step run_cli local restart "$node"
	wait_until run_cli status --check
done
run_step run_cli local kill west
wait_until run_cli upgrade finalize --force
wait_until are_reads_refused
if is_control_run; then run_step run_cli local restart west; else binary=$previous_binary run_step run_cli local restart west; fi
check_step "the standby grants no lease" poll_until 20 send_http_request 1 /v1/keys/order/1 --fail
# Its first grant can precede its first heartbeat. At version 5, an old binary votes only over the link, because a relayed vote must name its instance.
wait_until has_link
cli_timeout_seconds=60 check_step "the primary cannot be suspended" run_cli standby suspend
check_step "east accepts no write after the suspension" poll_until 10 run_cli put order/2 accepted
check_step "east serves no read after the suspension" poll_until 10 send_http_request 1 /v1/keys/order/1 --fail
report_success "the standby has resumed reads, and the suspension writes"
