#!/usr/bin/env bash
# Builds the previous release from the git history, and prints the binary's absolute path.
set -euo pipefail
cd "$(dirname "$0")/.."

release=4d6bfe6
binary="$PWD/bin/plimsoll-$release"
if [ ! -x "$binary" ]; then
  source_directory=$(mktemp -d)
  trap 'rm -rf "$source_directory"' EXIT
  git archive "$release" | tar -x -C "$source_directory"
  go build -C "$source_directory" -o "$binary" ./cmd/plimsoll
fi
echo "$binary"
