#!/usr/bin/env bash
# Usage: release.sh [OUTPUT_DIRECTORY]
# Builds plimsoll-VERSION-OS-ARCH.tar.gz and its checksum, by default in the checkout's dist/, and prints
# the archive's path. Set GOOS and GOARCH to build for another platform.
set -euo pipefail
output_directory=${1:-$(dirname "$0")/../dist}
mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
cd "$(dirname "$0")/.."

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT

CGO_ENABLED=0 go build -buildvcs=auto -trimpath -o "$staging/plimsoll" ./cmd/plimsoll
# The toolchain derives the module version from the git tag or commit; `plimsoll version` prints the same.
version=$(go version -m "$staging/plimsoll" | awk '$1 == "mod" { gsub(/[()]/, "", $3); print $3 }')
name="plimsoll-$version-$(go env GOOS)-$(go env GOARCH)"

mkdir -p "$staging/$name"
mv "$staging/plimsoll" "$staging/$name/"
# The manual links to the API's definitions, the clients, the examples, the packages and the journal.
git archive HEAD | tar -x -C "$staging/$name"
tar -C "$staging" -czf "$output_directory/$name.tar.gz" "$name"
(cd "$output_directory" && shasum -a 256 "$name.tar.gz" > "$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
