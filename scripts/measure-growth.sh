#!/usr/bin/env bash
# Grows one shard with three replicas in steps, and prints for each step the write
# amplification and the memory, restart time and refill time of one replica.
#
#   scripts/measure-growth.sh PARENT_DIRECTORY ROW_COUNT...
#
# Rows have 1 KB and arrive in random order. The directory needs 4 KB per row, plus 8 GB.
set -euo pipefail
shopt -s inherit_errexit
directory=$(mktemp -d "$1/plimsoll-growth-XXXXXX")
shift
cd "$(dirname "$0")/.."
plimsoll() { "$directory/plimsoll" --dir "$directory/cluster" "$@"; }
trap 'plimsoll local down >/dev/null; rm -rf "$directory"' EXIT
go build -o "$directory/plimsoll" ./cmd/plimsoll
(cd contrib/ycsb && go build -o "$directory/ycsb" .)
plimsoll local up --shards 1 --no-standby --memory 2GiB >/dev/null 2>&1

get_address() { awk -F"[\"']" -v field="$1" '$0 ~ "^" field { print $2 }' "$directory/cluster/plimsoll.toml" | sed -n 3p; }
get_metric() { curl -s "http://$(get_address http_address)/metrics" | awk -v name="$1" '$1 == name { printf "%.0f", $2 }'; }
get_megabytes() { echo $(($(get_metric "$1") / 1000000)); }
run_ycsb() { "$directory/ycsb" "$@" endpoints="$(get_address client_address)" threadcount=256 >/dev/null; }
wait_until_healthy() { until plimsoll status --check >/dev/null 2>&1; do sleep 0.05; done; }
restart_node() { plimsoll local restart 3 && wait_until_healthy; }
measure_milliseconds() {
  local start
  start=$(date +%s%3N)
  "$@" >/dev/null 2>&1
  echo $(($(date +%s%3N) - start))
}

loaded_count=0
for row_count in "$@"; do
  written_before=$(get_megabytes plimsoll_base_written_bytes_total)
  run_ycsb load recordcount="$row_count" insertstart="$loaded_count" insertcount=$((row_count - loaded_count))
  loaded_count=$row_count
  sleep 20
  written=$(($(get_megabytes plimsoll_base_written_bytes_total) - written_before))
  echo "rows=$row_count disk_mb=$(get_megabytes plimsoll_base_disk_bytes) written_by_load_mb=$written"

  # Every step restarts with the same 30 s of updates in the log.
  run_ycsb a recordcount="$row_count" requestdistribution=uniform target=5000 operationcount=150000
  echo "  resident_mb=$(ps -o rss= -p "$(cat "$directory"/cluster/run/node-?.pid | paste -sd,)" | awk '{ printf "%d ", $1 * 1024 / 1e6 }')"
  plimsoll local kill 3 >/dev/null
  echo "  restart_ms=$(measure_milliseconds restart_node) resident_after_restart_mb=$(get_megabytes process_resident_memory_bytes)"
  plimsoll local wipe 3 >/dev/null
  echo "  refill_ms=$(measure_milliseconds restart_node) resident_after_refill_mb=$(get_megabytes process_resident_memory_bytes)"
  verify_ms=$(measure_milliseconds plimsoll verify)
  echo "  verify_ms=$verify_ms"
done
