#!/usr/bin/env bash
# Both sites are down, and consumers start feeds without a position. The sites are then restored with `start --restored`, from copies that
# precede several restarts. The consumers are paused until five commits have followed. Each feed must deliver every later commit, or fail. CONTROL=1 restarts the sites without the restore.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2
process_ids=()
clean_up_extra() { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null
start_consumer() { "${@:2}" "$(list_endpoints)" "$directory/stopped" >"$directory/$1.log" 2>&1 & process_ids+=($!); }
# Each restart raises the epoch by a fixed step.
restart_sites() { for _ in $(seq "$1"); do kill_sites; start_sites; wait_until run_cli put start-marker value; done; }

build_probe
build_java_probe
run_step run_cli local up --shards 2 --primary-nodes 1 --standby-nodes 1 --memory 512MiB
wait_until run_cli put start-marker value
copy_sites
restart_sites 3
start_consumer Go "$directory/probe"
start_consumer Java java -cp "$class_path" ProbeLauncher
start_consumer Python "$python" "$script_directory/probe.py"
for language in Go Java Python; do wait_until grep '^ready' "$directory/$language.log"; done
kill_sites
run_step touch "$directory/stopped"
for language in Go Java Python; do wait_until grep '^watching' "$directory/$language.log"; done
sleep 1
consumer_ids=("${process_ids[@]}")
run_step kill -STOP "${consumer_ids[@]}"
start_sites_from_copies
for index in 1 2 3 4 5; do wait_until run_cli put "order/$index" value; done
wait_until has_value order/5 value --standby
sleep 2
run_step kill -CONT "${consumer_ids[@]}"
sleep 5
wait_until run_cli put order/last value
for language in Go Java Python; do
	poll_until 25 grep -E '^(order/last|error)' "$directory/$language.log" || record_failure "the $language feed neither delivers nor fails"
	grep -E '^(order|error)' "$directory/$language.log" | paste -s
	count=$(grep -c '^order/[1-5]' "$directory/$language.log")
	! grep -q '^order/last' "$directory/$language.log" || [ "$count" = 5 ] || record_failure "the $language feed skipped $((5 - count)) of 5 commits without an error"
done
report_result "no feed skipped a commit"
