#!/usr/bin/env bash
# Prints the figures of journal/operation-costs.md. Each part starts its own local cluster
# under $TMPDIR and takes one to three minutes.
#
#   scripts/measure-operations.sh client | grpc | http | cli | bulk | ycsb ROW_COUNT
set -euo pipefail
cd "$(dirname "$0")/.."

# run_benchmark prints the milliseconds per operation.
run_benchmark() {
  go test ./client -run '^$' -bench "$1" -benchtime "$2" | awk '
    /ns\/op/ { sub(/^Benchmark[A-Za-z]*\//, "", $1); sub(/-[0-9]+$/, "", $1); printf "%s %.2f\n", $1, $3 / 1e6 }
    /FAIL|_test.go/'
}

# summarize_ycsb prints the rate and p99 of each operation from the last of its periodic reports.
summarize_ycsb() {
  sed -nE 's/^([A-Z_]+) +-.* OPS: ([0-9]+).* 99th\(us\): ([0-9]+).*/\1 \2\/s p99 \3 us;/p' | tac | sort -su -k1,1 | paste -sd' '
}

measure_ycsb() {
  directory=$(mktemp -d)
  trap '"$directory/plimsoll" local down --dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT
  go build -o "$directory/plimsoll" ./cmd/plimsoll
  (cd contrib/ycsb && go build -o "$directory/ycsb" .)
  "$directory/plimsoll" local up --dir "$directory/cluster" >/dev/null 2>&1
  local endpoint step
  endpoint=$(awk -F"[\"']" '/^client_address/ { print $2; exit }' "$directory/cluster/plimsoll.toml")
  # D and E insert the same keys, so they run last.
  for step in load:0 a:150000 b:400000 c:500000 f:150000 d:400000 e:40000; do
    echo "${step%:*}: $("$directory/ycsb" "${step%:*}" endpoints="$endpoint" recordcount="$1" threadcount=256 operationcount="${step#*:}" |
      summarize_ycsb)"
    # The loaded rows are read from tables, not from the delta.
    if [ "$step" = load:0 ]; then sleep 20; fi
  done
}

case ${1:-} in
client) run_benchmark Operations 1s ;;
grpc | http | cli) run_benchmark "Interfaces/$1" 1s ;;
bulk) run_benchmark BulkCommands 1x ;;
ycsb) measure_ycsb "${2:-200000}" ;;
*) sed -n 's/^#   /usage: /p' "$0" >&2 && exit 2 ;;
esac
