#!/usr/bin/env bash
# The primary is restored from copies that lack a commit of its running standby, and fences itself. Both sites are then detached,
# the standby without the only replica of some shards.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

has_diverged() { run_cli status --output json | grep diverged_history; }
run_step run_cli local up --shards 4 --memory 512MiB --standby-nodes 3
seq --format 'put order/%g accepted' 64 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
wait_until run_cli verify
! run_cli site detach east "$detached" --force >"$directory/step.log" 2>&1 || report_failure "a running site has been detached"
run_step run_cli local kill east
run_step mkdir "$directory/copy"
run_step cp -a "$cluster"/data/node-[123] "$directory/copy"
run_step run_cli local restart east
wait_until run_cli put standby-only value
wait_until has_value standby-only value --standby
run_step run_cli local kill west
run_step run_cli site detach west "$directory/unused" --allow-unreported-loss
grep --quiet 'read-only.*running as the primary' "$directory/step.log" || report_failure "the override outranks a primary that answers"
run_step run_cli local restart west
wait_until run_cli verify
run_step run_cli local kill east
run_step rm -r "$cluster"/data/node-[123]
run_step cp -a "$directory"/copy/node-[123] "$cluster/data"
run_step run_cli local restart east
wait_until has_diverged

detach_site east
is_detached_site_writable || report_failure "the standby's consent has not made the deployment writable: $(jq --compact-output .plan "$directory/detach.json")"
poll_until 90 run_detached_cli put marker value || report_failure "the detached site accepts no write: $(get_last_line)"
poll_until 60 run_detached_cli status --check || report_failure "the detached site is not healthy: $(get_last_line)"
check_step "the new replicas differ" run_detached_cli verify
[ "$(count_detached_rows order/)" = 64 ] || report_failure "the detached site lacks rows"
! run_cli promote --force --site west --allow-unreported-loss --allow-fewer-replicas >"$directory/step.log" 2>&1 || report_failure "both sites accept writes"
grep --quiet 'has been detached' "$directory/step.log" || report_failure "the promotion fails for another reason: $(get_last_line)"
has_value standby-only value --standby || report_failure "the standby no longer serves its commit"
! run_cli get marker --standby --max-age 0 >/dev/null 2>&1 || report_failure "the standby follows the new deployment"

stop_detached_nodes
detached=$directory/detached-west
detach_site west --lost 5,6 --allow-unreported-loss
poll_until 60 count_detached_rows order/ || report_failure "the standby's minority serves no export"
(($(get_last_line) > 0 && $(get_last_line) < 64)) || report_failure "one of three standby nodes exports $(get_last_line) of 64 rows"
require_read_only "no common cut"
report_success "only the first detached site is writable, and both export their data"
