#!/usr/bin/env bash
# Checks the models of the arbiter protocol and of epoch fetches exhaustively, and requires a violation in each of their broken variants.
# It needs spin and gcc. MAX_GENERATION is the number of successive decisions in a run.
#
# usage: scripts/check-model.sh [MAX_GENERATION]
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
model=$root/internal/site/arbiter/arbiter.pml
max_generation=${1:-2}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# check_variant EXPECTED_ERROR_COUNT MACRO
check_variant() (
  mkdir "$2"
  cd "$2"
  spin -o7 "-DMAX_GENERATION=$max_generation" "-D$2" -a "$model"
  gcc -O2 -w -DSAFETY -DBFS -DNOREDUCE -DMEMLIM=65536 -o pan pan.c
  ./pan -w26 >report || true
  if ! grep -q "errors: $1\$" report || { [ "$1" = 0 ] && grep -q 'Search not completed' report; }; then
    cat report
    echo "$2: expected $1 violations in a complete search" >&2
    exit 1
  fi
  echo "$2: $1 violations in $(awk '/states, stored/ {print $1}' report) states"
)

check_variant 0 FIRST_SESSION=1 &
with_witness_pid=$!
check_variant 0 FIRST_SESSION=0 &
without_witness_pid=$!
check_variant 0 ATTACH &
with_attachment_pid=$!
status=0
check_broken_variants() {
  for macro in $(grep -oE 'BROKEN_[A-Z_]+' "$model" | sort -u); do
    check_variant 1 "$macro" || status=1
  done
}
check_broken_variants
model=$root/internal/gateway/epochrelay/relay.pml
check_variant 0 EPOCH_FETCHES || status=1
check_broken_variants
wait "$with_witness_pid" || status=1
wait "$without_witness_pid" || status=1
wait "$with_attachment_pid" || status=1
exit "$status"
