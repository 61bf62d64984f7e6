#!/usr/bin/env bash
# Prints the idle cost per node of a local cluster: that of the median primary node, of the busiest one, and
# the same for the standby. It then kills a primary node under a light load. See journal/scale-out.md.
#
#   scripts/measure-scale.sh BINARY PRIMARY_NODE_COUNT STANDBY_NODE_COUNT SHARD_COUNT
set -euo pipefail
shopt -s inherit_errexit
if (($# != 4)); then sed -n 's/^#   /usage: /p' "$0" >&2 && exit 2; fi
binary=$1 primary_count=$2 seconds=5
directory=$(mktemp -d)
plimsoll() { "$binary" --dir "$directory/cluster" "$@"; }
trap 'plimsoll local down >/dev/null; rm -rf "$directory"' EXIT
plimsoll local up --primary-nodes "$2" --standby-nodes "$3" --shards "$4" --memory 512MiB --profiling >/dev/null 2>&1
addresses=$(awk -F"[\"']" '/^http_address/ { print $2 }' "$directory/cluster/plimsoll.toml")

# sample_nodes prints a line per node: the time, CPU seconds, socket writes and sent bytes.
sample_nodes() {
  for address in $addresses; do
    curl -s "http://$address/metrics" | awk -v time="$EPOCHREALTIME" '
      /^process_cpu_seconds_total/ { cpu = $2 } /^plimsoll_peer_writes_total/ { writes += $2 } /^plimsoll_peer_sent_bytes_total/ { bytes += $2 }
      END { printf "%s %f %f %f\n", time, cpu, writes, bytes }'
  done
}

# summarize_site takes a name, and the site's lines of the samples as a range for sed.
summarize_site() {
  paste "$directory/before" "$directory/after" | sed -n "$2p" |
    awk '{ elapsed = $5 - $1; printf "%.3f cores %.0f writes/s %.0f kB/s\n", ($6 - $2) / elapsed, ($7 - $3) / elapsed, ($8 - $4) / elapsed / 1000 }' |
    sort -n | awk -v name="$1" '{ lines[NR] = $0 } END { print name ": median " lines[int((NR + 1) / 2)] ", busiest " lines[NR] }'
}

sleep 3
sample_nodes >"$directory/before"
sleep $seconds
sample_nodes >"$directory/after"
summarize_site "$2 primary" "1,$primary_count"
summarize_site "$3 standby" "$((primary_count + 1)),\$"
plimsoll bench --rate 1000 --scale 0.01 --warm-up 2s --duration 6s --kill-node-at 3s --output json 2>/dev/null |
  grep -oE '"(verified|miss_count|latency_p50_ms|longest_stall_ms)":[a-z0-9.]+' | tr -d '"' | tr ':\n' '= '
echo
