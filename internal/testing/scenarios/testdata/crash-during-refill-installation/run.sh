#!/usr/bin/env bash
# Both sites crash as soon as the standby's first shard installs its refill, and only the standby returns.
# CONTROL=1 lets the installation finish first.
source "$(dirname "$0")/../lib/common.sh" || exit 2

head -c $((4000 * 3000)) /dev/urandom | base64 -w 4000 | awk '{ printf "{\"key\":\"document/%d\",\"value\":\"%s\"}\n", NR, $0 }' >"$directory/documents.jsonl"
run_step run_cli local up --memory 256MiB --shards 6 --primary-nodes 1
run_step run_cli put order/1 accepted
cli_timeout_seconds=90 run_step run_cli import "$directory/documents.jsonl"
wait_until run_cli verify
run_step run_cli standby suspend
run_step run_cli local link --cut
# The load overwrites 16 MB of rows until the primary has checkpointed commits that the standby lacks.
for _ in $(seq 20); do cli_timeout_seconds=90 run_step run_cli import --without-standby "$directory/documents.jsonl"; done
write_node_list
pids=$(jq '.. | .pid? // empty' "$directory/nodes.json")
run_step run_cli local link --heal
deadline=$((SECONDS + 120))
until grep -q 'installing a row diff' "$cluster"/logs/*; do
	[ "$SECONDS" -lt "$deadline" ] || report_setup_error "the standby has installed no refill"
	sleep 0.002
done
! is_control_run || wait_until run_cli promote --dry-run --allow-unreported-loss
kill -KILL $pids
sleep 1
run_step run_cli local restart west
poll_until 30 run_cli promote --force --allow-unreported-loss || report_failure "the standby cannot be promoted: $(get_last_line)"
check_step "order/1 is lost" has_value order/1 accepted
[ "$(run_cli export --prefix document/ 2>/dev/null | wc -l)" = 4000 ] || report_failure "the promoted site lacks rows"
report_success "the standby was promoted with all 4000 rows"
