#!/usr/bin/env bash
# Shows that the tests can fail: breaks one protocol rule at a time and prints the
# check that caught it. The working tree is not modified. The rules are in internal/testing/mutation.
#
# usage: scripts/break-rules.sh [NAME_PATTERN [SEED_COUNT]]
set -euo pipefail
cd "$(dirname "$0")/.."
go test ./internal/testing/mutation -count 1 -timeout 0 -v -run "TestMutantsAreCaught/(${1:-.})" -seeds "${2:-300}" | grep --line-buffered -v '^=== '
