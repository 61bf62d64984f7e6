# Helpers for `site detach`. Source common.sh first.

detached=$directory/detached
detached_pids=()

run_detached_cli() { timeout --kill-after 5 "$cli_timeout_seconds" "$binary" --dir "$detached" "$@"; }

# start_detached_nodes ID...
start_detached_nodes() {
	local node
	for node; do
		"$binary" --dir "$detached" start --node "$node" >>"$directory/detached-$node.log" 2>&1 &
		detached_pids+=($!)
	done
}

stop_detached_nodes() {
	((${#detached_pids[@]} == 0)) || { kill -KILL "${detached_pids[@]}"; wait "${detached_pids[@]}"; } 2>/dev/null
	detached_pids=()
}
clean_up_extra() { stop_detached_nodes; }

# detach_site SITE FLAG... stops SITE, detaches it, and starts its converted nodes. The command's result is in detach.json.
detach_site() {
	run_cli local kill "$1" >/dev/null 2>&1
	run_cli site detach "$1" "$detached" --force --output json "${@:2}" >"$directory/detach.json" 2>"$directory/step.log" ||
		report_failure "site detach fails: $(get_last_line)"
	start_detached_nodes $(jq '.converted_nodes[]' "$directory/detach.json")
}

is_detached_site_writable() { jq --exit-status .writable "$directory/detach.json" >/dev/null; }

# count_detached_rows PREFIX
count_detached_rows() { run_detached_cli export --prefix "$1" >"$directory/rows" 2>/dev/null && wc --lines <"$directory/rows"; }

# require_read_only REASON requires that the detached site refuses a write, and that the error and the status match REASON.
require_read_only() {
	! run_detached_cli put refused value >"$directory/step.log" 2>&1 || report_failure "a read-only deployment accepts a write"
	grep --quiet "read-only.*$1" "$directory/step.log" || report_failure "a write fails for another reason: $(get_last_line)"
	run_detached_cli status >"$directory/step.log" 2>&1
	tr --squeeze-repeats '\n ' ' ' <"$directory/step.log" | grep "read-only.*$1" >/dev/null || report_failure "status does not say that the deployment is read-only"
}

# check_detached_transaction PREFIX COUNT detaches east, which may have a part of the transaction that wrote COUNT rows under PREFIX.
# It sets live_count. A partial transaction needs a read-only deployment.
check_detached_transaction() {
	detach_site east --allow-unreported-loss
	poll_until 60 count_detached_rows "$1" || report_failure "the detached site serves no export"
	live_count=$(get_last_line)
	if ! is_detached_site_writable; then
		require_read_only "no common cut"
	elif ((live_count != 0 && live_count != $2)); then
		report_failure "a writable deployment has $live_count of the $2 rows of one transaction"
	fi
	((live_count > 0)) || poll_until 60 has_detached_entry "$1" || report_failure "the rows that the newer disks have are neither live nor exported"
}
has_detached_entry() { run_detached_cli reconcile export | grep --fixed-strings "\"$1"; }
