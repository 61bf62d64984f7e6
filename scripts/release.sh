#!/usr/bin/env bash
# Builds dist/plimsoll-VERSION-OS-ARCH.tar.gz and its checksum, and prints the
# archive's path. Set GOOS and GOARCH to build for another platform.
set -euo pipefail
cd "$(dirname "$0")/.."

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT

CGO_ENABLED=0 go build -buildvcs=auto -trimpath -o "$staging/plimsoll" ./cmd/plimsoll
# The toolchain derives the module version from the git tag or commit; `plimsoll version` prints the same.
version=$(go version -m "$staging/plimsoll" | awk '$1 == "mod" { gsub(/[()]/, "", $3); print $3 }')
name="plimsoll-$version-$(go env GOOS)-$(go env GOARCH)"

mkdir -p "$staging/$name" dist
mv "$staging/plimsoll" "$staging/$name/"
cp -R README.md LICENSE CHANGELOG.md deploy docs "$staging/$name/"
tar -C "$staging" -czf "dist/$name.tar.gz" "$name"
(cd dist && shasum -a 256 "$name.tar.gz" > "$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
