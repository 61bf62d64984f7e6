#!/usr/bin/env bash
# Erases a node of a local cluster under the freight load, and prints the rate at which it copies its
# replicas, and the p99 of the median second before and during the copy. See journal/rebuild-rate.md.
#
#   scripts/measure-rebuild.sh BINARY NODE SCALE RATE SECONDS [FLAG_OF_LOCAL_UP...]
#
# The load lasts SECONDS, and the node is erased after the first 10. $TMPDIR needs 7 GB per unit of SCALE.
set -euo pipefail
shopt -s inherit_errexit
if (($# < 5)); then sed -n 's/^#   /usage: /p' "$0" >&2 && exit 2; fi
binary=$1 node=$2 scale=$3 rate=$4 seconds=$5
shift 5
directory=$(mktemp -d)
plimsoll() { "$binary" --dir "$directory/cluster" "$@"; }
trap 'plimsoll local down >/dev/null; rm -rf "$directory"' EXIT
plimsoll local up "$@" >/dev/null 2>&1
address=$(awk -F"[\"']" '/^http_address/ { print $2 }' "$directory/cluster/plimsoll.toml" | sed -n "${node}p")

get_metric() { curl -s "http://$address/metrics" | awk -v name="$1" '$1 == name { value = $2 } END { printf "%.2f", value }'; }
count_load_seconds() { grep -c '^measure' "$directory/progress" || true; }
# get_median_p99 takes the first and the last second.
get_median_p99() {
  awk '/^measure/ { print $10 }' "$directory/progress" | sed -n "$1,$2p" | sort -n | awk '{ values[NR] = $1 } END { print values[int(NR / 2) + 1] }'
}

touch "$directory/progress"
plimsoll bench --scale "$scale" --rate "$rate" --warm-up 5s --duration "${seconds}s" --timeout 5s --output json >"$directory/report" 2>"$directory/progress" &
bench_id=$!
while (($(count_load_seconds) < 10)); do kill -0 $bench_id && sleep 0.2; done
plimsoll local wipe "$node" >/dev/null
plimsoll local restart "$node" >/dev/null 2>&1 &
first_second=$(($(count_load_seconds) + 1)) start_time=$EPOCHREALTIME
until curl -sf "http://$address/readyz" >/dev/null; do
  echo "$EPOCHREALTIME $(get_metric plimsoll_catch_up_bytes_total || true) $(count_load_seconds)" >>"$directory/samples"
  sleep 0.2
done
ready_time=$EPOCHREALTIME cpu_seconds=$(get_metric process_cpu_seconds_total)
wait $bench_id || tail -n 3 "$directory/progress"

# The copy lasts from the last sample without a byte to the first with 99% of the bytes.
read -r megabytes copy_rate last_second < <(awk '
  { times[NR] = $1; bytes[NR] = $2; seconds[NR] = $3; if ($2 == 0) first = NR }
  END { for (last = first; bytes[last] < 0.99 * bytes[NR]; last++); printf "%.0f %.0f %d\n", bytes[NR] / 1e6, bytes[last] / 1e6 / (times[last] - times[first]), seconds[last] + 1 }
' "$directory/samples")
printf 'copied_mb=%s copy_mb_per_second=%s ready_seconds=%.1f node_cpu_seconds=%s p99_before_ms=%s p99_during_ms=%s %s\n' \
  "$megabytes" "$copy_rate" "$(awk "BEGIN { print $ready_time - $start_time }")" "$cpu_seconds" \
  "$(get_median_p99 1 9)" "$(get_median_p99 "$first_second" "$last_second")" \
  "$(grep -oE '"(verified|miss_count)":[a-z0-9]+' "$directory/report" | tr -d '"' | tr ':\n' '= ')"
