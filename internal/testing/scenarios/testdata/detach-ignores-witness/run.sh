#!/usr/bin/env bash
# The primary stops while its lag limit is lifted, and the standby is detached with a true --allow-unreported-loss. The witness runs throughout.
# The primary's machines then boot again, and nobody gives a command. CONTROL=1 leaves out the witness.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

run_step run_cli local up --shards 2 --memory 256MiB --standby-replicas 3 $(is_control_run || echo --witness)
run_step run_cli put order/1 accepted
run_step run_cli standby suspend
wait_until run_cli verify
run_step run_cli local kill east
run_step run_cli local wipe 5 6
detach_site west --lost 5,6 --allow-unreported-loss --allow-fewer-replicas
is_detached_site_writable || report_success "the detached site is read-only"
wait_until run_detached_cli put --timeout 3s order/1 shipped
cli_timeout_seconds=5 run_cli local restart east >/dev/null 2>&1
east=(--endpoints "$(get_address 1 client_address)" --timeout 2s)
poll_until 10 run_cli put "${east[@]}" order/2 accepted || report_success "only the detached site accepts writes"
run_step run_detached_cli put order/3 accepted
report_failure "both sites accept writes; order/1 is $(run_cli get "${east[@]}" order/1) in east and $(run_detached_cli get order/1) in west"
