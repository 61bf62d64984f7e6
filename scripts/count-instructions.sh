#!/usr/bin/env bash
# Prints the allocations, system calls and instructions per freight commit of three nodes and their client.
# The instructions are the difference between two runs of different lengths under Valgrind, which must be installed.
#
# usage: scripts/count-instructions.sh [FLAG...]
# The flags are those of internal/testing/commitcost, except -duration.
set -euo pipefail
cd "$(dirname "$0")/.."

# The difference is one checkpoint interval.
short_duration=1s long_duration=11s
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
CGO_ENABLED=0 go build -tags faketime -ldflags=-w -o "$work_directory/commitcost" ./internal/testing/commitcost

# run_counted DURATION FLAG... prints the run's commit count and instruction count.
run_counted() {
  local name=$work_directory/$1
  GODEBUG=asyncpreemptoff=1 valgrind --quiet --tool=cachegrind --cache-sim=no --cachegrind-out-file="$name.counts" \
    "$work_directory/commitcost" -verify=false -duration "$@" >"$name.log" || { cat "$name.log" >&2 && return 1; }
  echo "$(awk '$2 == "commits," { print $1 }' "$name.log") $(awk '$1 == "summary:" { print $2 }' "$name.counts")"
}

run_counted "$short_duration" "$@" >"$work_directory/short" &
short_pid=$!
run_counted "$long_duration" "$@" >"$work_directory/long" &
long_pid=$!
"$work_directory/commitcost" "$@"
wait "$short_pid"
wait "$long_pid"
cat "$work_directory/short" "$work_directory/long" | xargs | awk '{ printf "per commit: %.0f instructions\n", ($4 - $2) / ($3 - $1) }'
