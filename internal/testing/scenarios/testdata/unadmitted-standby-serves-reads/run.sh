#!/usr/bin/env bash
# A partition separates east from west and the witness. East acknowledges one more commit, and west is promoted without it. A machine with
# west's node ID and address then starts on an empty disk beside east. It has no vote, so it must serve no read, also at an explicit timestamp.
# CONTROL=1 leaves out the replacement.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/replacement.sh" || exit 2
is_served() { call_node near 2 Get "$read_request" | jq --compact-output 'select(.values[0].found) | {values, age_ms: .read_point.age_ms}' | grep found; }

start_cluster 1 2 2
lose_commit_behind_partition
read_request=$(jq --compact-output --arg timestamp "$lost_timestamp" '{keys: [.mutations[0].key], read_point: (.read_point + {standby: true, $timestamp})}' <<<"$lost_request")
start_replacements empty 2
poll_until 15 is_served || report_success "no standby serves the lost commit"
report_failure "a standby without a vote returns lost/1, which the promotion has lost: $(get_last_line)"
