#!/usr/bin/env bash
# A partition separates east from west and the witness. East acknowledges one more commit, and west is promoted without it. A machine with
# west's node ID and address then starts on an empty disk beside east. It has no vote, but confirms the lost commit. No command has
# --allow-unreported-loss. CONTROL=1 leaves out the replacement. OWN_ADDRESS=1 gives it its own address, and initializes it.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2
resolve_lost_commit() { call_node "${node_sides[$1]}" "$1" Resolve "{\"request\": $lost_request}"; }
is_reported() { [ "$(resolve_lost_commit 1 | jq .committed)" = true ]; }

start_cluster 1 2 2
"$binary" --dir "$cluster" --endpoints 10.77.0.1:7400 watch >"$directory/feed.jsonl" 2>"$directory/feed.log" &
process_ids+=($!)
sleep 2
lose_commit_behind_partition
is_permanent=$(resolve_lost_commit 2 | jq '.details[0].permanent')
echo "before the replacement: permanent on west: $is_permanent; east: $(resolve_lost_commit 1)"
if [ "${OWN_ADDRESS:-0}" = 1 ] && ! is_control_run; then
	configure_new_standby 2
	start_new_standby 2
else
	start_replacements empty 2
fi
if poll_until 12 is_reported && [ "$is_permanent" = true ]; then record_failure "west calls the outcome permanently unknown, and east then reports the commit"; fi
sleep 3
cat "$directory/feed.jsonl" "$directory/feed.log"
run_cli_on_node 2 get lost/1 && report_setup_error "west has the commit"
! grep -q lost/1 "$directory/feed.jsonl" || record_failure "a feed of confirmed commits has delivered lost/1, which the promotion has lost"
report_result "east neither reports nor delivers the lost commit"
