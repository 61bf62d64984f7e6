# Shared preamble of the scenarios. A run.sh sources it with the project checkout as its working directory.
# It builds the checkout's binary into a temporary directory, or copies PLIMSOLL_BINARY. On exit it kills background_pid,
# calls clean_up_extra if the script defines it, deletes the cluster and that directory, and prints the result as the last line.
# Exit codes: 0 = correct behavior, 1 = fault present, 2 = setup error. With CONTROL=1, a script leaves out its trigger.
set -u
[ -f go.mod ] || { echo "ERROR: no go.mod in the working directory"; exit 2; }
script_directory=$(realpath "$(dirname "$0")")
directory=$(mktemp -d) || { echo "ERROR: mktemp -d failed"; exit 2; }
binary=$directory/plimsoll cluster=$directory/cluster
background_pid= failures= cli_timeout_seconds=30 result="ERROR: the script was interrupted"

# To override binary or cli_timeout_seconds for one call, prefix the call with the assignment.
run_cli() { timeout --kill-after 5 "$cli_timeout_seconds" "$binary" --dir "$cluster" "$@"; }
delete_cluster() { run_cli local down --delete >/dev/null 2>&1; }
clean_up() {
	[ -z "$background_pid" ] || { kill -KILL "$background_pid"; wait "$background_pid"; } 2>/dev/null
	delete_cluster
	! declare -F clean_up_extra >/dev/null || clean_up_extra
	rm -rf "$directory"
	echo "$result"
	# A shell error, such as an unbound variable, would otherwise exit with 1.
	[[ $result != ERROR* ]] || exit 2
}
trap clean_up EXIT
trap 'exit 2' INT TERM

# step.log holds the output of the latest run_step, check_step, poll_until or wait_until.
get_last_line() { tail -n 1 "$directory/step.log"; }
report_success() { result="PASS: $*"; exit 0; }
report_failure() { result="FAIL: $*"; exit 1; }
report_setup_error() { result="ERROR: $*: $(get_last_line)"; exit 2; }
record_failure() { failures+="${failures:+; }$*"; }
# report_result SUCCESS_MESSAGE reports the recorded failures, or success if there are none.
report_result() {
	[ -z "$failures" ] || report_failure "$failures"
	report_success "$@"
}

# run_step COMMAND... reports a setup error if COMMAND fails.
run_step() { "$@" >"$directory/step.log" 2>&1 || report_setup_error "setup step failed: $*"; }
# check_step FAILURE_MESSAGE COMMAND... reports a fault if COMMAND fails.
check_step() { "${@:2}" >"$directory/step.log" 2>&1 || report_failure "$1: $(get_last_line)"; }
# poll_until TIMEOUT_SECONDS COMMAND... repeats COMMAND until it succeeds, and returns 1 after the timeout.
poll_until() {
	local deadline=$((SECONDS + $1))
	until "${@:2}" >"$directory/step.log" 2>&1; do
		[ "$SECONDS" -lt "$deadline" ] || return 1
		sleep 0.1
	done
}
# wait_until COMMAND... reports a setup error unless COMMAND succeeds within 20 s.
wait_until() { poll_until 20 "$@" || report_setup_error "timeout of 20 s expired: $*"; }

# start_promotion succeeds once west has forked. The procedure continues until the old primary's read lease has expired or it has fenced itself.
start_promotion() {
	cli_timeout_seconds=2 run_cli promote --force --site west || run_cli status | grep 'Site west: primary'
}

# get_address NODE_ID FIELD prints that field of the node's section in plimsoll.toml.
get_address() { awk -F'"' -v header="id = $1" -v field="$2 = " '$0 == header { found = 1 } found && $1 == field { print $2; exit }' "$cluster/plimsoll.toml"; }
# send_http_request NODE_ID PATH CURL_ARGUMENT... calls a node of a cluster without TLS.
send_http_request() {
	local address
	address=$(get_address "$1" http_address)
	[ -n "$address" ] || { echo "plimsoll.toml has no http_address for node $1" >&2; return 1; }
	curl --silent --show-error --noproxy '*' --max-time 10 "${@:3}" "http://$address$2"
}
# has_value KEY EXPECTED_VALUE GET_FLAG... succeeds if a read of KEY returns EXPECTED_VALUE within 5 s.
has_value() { [ "$(run_cli get --timeout 5s "${@:3}" "$1")" = "$2" ]; }
# is_status_failing succeeds if status --check fails continuously for about 3 s, which excludes an election.
is_status_failing() { ! poll_until 3 run_cli status --check; }
# is_primary_replicated succeeds if every shard of east has three current replicas.
is_primary_replicated() { run_cli status --output json | jq --exit-status '.sites[] | select(.site == "east") | .available and all(.shards[]; .synchronized | length == 3)'; }
get_pending_count() { run_cli reconcile list --output json | jq --exit-status .summary.pending_count; }
# generate_rows ROW_COUNT prints JSON Lines with incompressible values of 100 bytes.
generate_rows() { head -c $(($1 * 75)) /dev/urandom | base64 -w 100 | awk '{ printf "{\"key\":\"row/%07d\",\"value\":\"%s\"}\n", NR, $0 }'; }

# fail_over_and_rejoin STATEMENT... commits each statement on east while the link is cut, promotes west,
# and rejoins east. Each statement becomes one pending entry of the reconciliation log.
fail_over_and_rejoin() {
	local statement
	run_step run_cli put replication-marker value
	wait_until has_value replication-marker value --standby
	run_step run_cli local link --cut
	for statement; do run_step run_cli txn "$statement"; done
	run_step run_cli local kill east
	run_step run_cli promote --force
	run_step run_cli local link --heal
	run_step run_cli local restart east
	wait_until run_cli rejoin --site east
	run_step get_pending_count
	[ "$(get_last_line)" = $# ] || report_setup_error "pending_count is not $# after the rejoin"
}

is_control_run() { [ "${CONTROL:-0}" = 1 ]; }
# build_release COMMIT OUTPUT_PATH builds the binary of an earlier commit.
build_release() {
	run_step scripts/build-previous-release.sh "$1"
	run_step cp "$(get_last_line)" "$2"
}
# build_probe [SOURCE_DIRECTORY [OUTPUT_PATH]] builds a Go main package against the checkout's public packages.
# The defaults are the script's directory and $directory/probe. The package needs no go.mod.
build_probe() {
	local module=github.com/jinhai-freight/plimsoll build_directory
	build_directory=$(mktemp -d "$directory/build-XXXXXX")
	run_step cp "${1:-$script_directory}"/*.go go.mod go.sum "$build_directory"
	run_step chmod -R u+w "$build_directory"
	run_step go mod edit -module probe -require "$module@v0.0.0" -replace "$module=$PWD" "$build_directory/go.mod"
	run_step go build -C "$build_directory" -buildvcs=false -mod=mod -o "${2:-$directory/probe}" .
}
write_node_list() { run_cli local list --output json >"$directory/nodes.json"; }
# start_probe FLAG... starts the probe against the cluster as background_pid, with its output in probe.log.
start_probe() {
	run_step write_node_list
	"$directory/probe" -node-list "$directory/nodes.json" "$@" >"$directory/probe.log" 2>&1 &
	background_pid=$!
}
# wait_for_probe_ready waits for the probe's line that starts with "ready", and leaves it in step.log.
wait_for_probe_ready() {
	until grep '^ready' "$directory/probe.log" >"$directory/step.log" 2>&1; do
		kill -0 "$background_pid" 2>/dev/null || { wait_for_probe_exit; report_setup_error "the probe exited before it was ready"; }
		sleep 0.1
	done
}
# wait_for_probe_exit reports the probe's fault or setup error. Otherwise it leaves the probe's output in step.log.
wait_for_probe_exit() {
	wait "$background_pid"
	local exit_code=$?
	background_pid=
	cp "$directory/probe.log" "$directory/step.log"
	[ "$exit_code" -ne 1 ] || report_failure "$(get_last_line)"
	[ "$exit_code" -eq 0 ] || report_setup_error "the probe exited with code $exit_code"
}

run_step hash curl jq
if [ -n "${PLIMSOLL_BINARY:-}" ]; then run_step cp "$PLIMSOLL_BINARY" "$binary"; else run_step go build -o "$binary" ./cmd/plimsoll; fi
