#!/usr/bin/env bash
# A Go, a Java and a Python client each read a commit from the standby. Both sites are then restored from earlier copies with `start --restored`.
# Each client's next standby read must show that commit or fail with HISTORY_DIVERGED. CONTROL=1 restarts the sites without the restore.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2
process_ids=() probe_ids=()
clean_up_extra() { kill -KILL "${process_ids[@]}" "${probe_ids[@]}"; wait; } 2>/dev/null

build_probe
build_java_probe
run_step run_cli local up --shards 2 --standby-nodes 1 --memory 512MiB
wait_until run_cli put invoice/1 open
wait_until has_value invoice/1 open --standby
copy_sites
run_step run_cli put invoice/1 paid
wait_until has_value invoice/1 paid --standby
arguments=("$(list_endpoints)" "$directory/restarted")
"$directory/probe" "${arguments[@]}" >"$directory/Go.log" 2>&1 &
probe_ids+=($!)
java -cp "$class_path" ProbeLauncher "${arguments[@]}" >"$directory/Java.log" 2>&1 &
probe_ids+=($!)
"$python" "$script_directory/probe.py" "${arguments[@]}" >"$directory/Python.log" 2>&1 &
probe_ids+=($!)
for language in Go Java Python; do wait_until grep '^ready paid' "$directory/$language.log"; done
kill_sites
start_sites_from_copies
wait_until run_cli put start-marker last
wait_until has_value start-marker last --standby
run_step touch "$directory/restarted"
for language in Go Java Python; do
	poll_until 40 grep '^second' "$directory/$language.log" || report_setup_error "the $language probe has no result"
	case $(get_last_line) in
	"second paid" | "second diverged") ;;
	"second open") record_failure "the $language client read 'paid' and then 'open' from the standby, without an error" ;;
	*) report_setup_error "the $language probe failed" ;;
	esac
done
report_result "no client went back in time without an error"
