#!/usr/bin/env bash
# Both sites are detached after a table has been damaged: on two of the primary's three nodes, and on the standby's only one.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

find_table() { find "$cluster/data/node-$1/base/shard-0000" -name '*.table' -size +100k | head --lines 1 | grep .; }
# A table counts only once STATE lists it. Until then, a start deletes the file and replays the log.
has_checkpoint() { grep --quiet --text --extended-regexp '"file_bytes": ?[0-9]{6}' "$cluster/data/node-$1/base/shard-0000/STATE"; }
run_step run_cli local up --shards 2 --memory 512MiB --standby-nodes 1
head --bytes $((10000 * 75)) /dev/urandom | base64 --wrap 100 | awk '{ printf "put row/%07d %s\n", NR, $0 }' >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
for node in 1 2 3 4; do poll_until 120 has_checkpoint $node || report_setup_error "no checkpoint has run"; done
run_step run_cli local kill east west
for node in 1 2 4; do printf XXXX | run_step dd of="$(find_table $node)" bs=1 seek=50000 conv=notrunc; done

detach_site east --allow-unreported-loss
is_detached_site_writable || report_failure "the intact replica has not been chosen"
poll_until 60 count_detached_rows row/ && [ "$(get_last_line)" = 10000 ] || report_failure "the primary exports $(get_last_line) of 10000 rows"
run_step cp "$directory/rows" "$directory/all-rows"
stop_detached_nodes

detached=$directory/detached-west
detach_site west --allow-unreported-loss
poll_until 60 count_detached_rows row/ || report_failure "the damaged standby serves no export"
row_count=$(get_last_line)
((row_count > 9500 && row_count < 10000)) || report_failure "one damaged block leaves $row_count of 10000 rows"
! grep --quiet --invert-match --line-regexp --fixed-strings --file "$directory/all-rows" "$directory/rows" || report_failure "a salvaged row is wrong"
require_read_only "no common cut"
report_success "the primary keeps all rows, and the standby $row_count"
