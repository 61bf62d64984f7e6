#!/usr/bin/env bash
# An earlier release leaves rows in tables and in the log. Without an upgrade, one node of its primary is detached, and so is its standby.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

current_binary=$binary binary=$directory/previous
build_release "${release:-4ec7aff2}" "$binary"
run_step run_cli local up --shards 4 --memory 512MiB --standby-nodes 1
seq --format 'put order/%g accepted' 2000 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
has_tables() { find "$cluster/data/node-$1" -name '*.table' -o -name '*.sst' | grep .; }
for node in 1 4; do poll_until 120 has_tables $node || report_setup_error "no checkpoint has run"; done
run_step run_cli put order/last accepted
wait_until run_cli verify
run_step run_cli local kill east west

binary=$current_binary
for arguments in "east --lost 2,3" west; do
	detached=$directory/detached-${arguments%% *}
	detach_site $arguments --allow-unreported-loss --allow-fewer-replicas
	poll_until 60 run_detached_cli put marker value || report_failure "$arguments accepts no write: $(get_last_line)"
	[ "$(count_detached_rows order/)" = 2001 ] || report_failure "$arguments lacks rows"
	stop_detached_nodes
done
report_success "both sites of the earlier release can be detached"
