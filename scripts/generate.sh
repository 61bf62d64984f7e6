#!/usr/bin/env bash
# Regenerates the Go code of every .proto file, with pinned generator versions, and docs/reference/cli.md.
# With --check, it changes nothing and fails if the Go code is not current. go test checks docs/reference/cli.md.
set -euo pipefail
cd "$(dirname "$0")/.."
export GOBIN="${XDG_CACHE_HOME:-$HOME/.cache}/plimsoll-tools"
export PATH="$GOBIN:$PATH"
for tool in \
  github.com/bufbuild/buf/cmd/buf@v1.75.0 \
  google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12 \
  google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2 \
  github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0; do
  [ -x "$GOBIN/$(basename "${tool%@*}")" ] || go install "$tool"
done
if [ "${1:-}" = --check ]; then
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  mkdir "$work_directory/committed"
  git ls-files -z '*.pb.go' | xargs -0 cp --parents -t "$work_directory/committed"
  buf generate --output "$work_directory/generated"
  diff -ru "$work_directory/committed" "$work_directory/generated"
  exit
fi
buf generate
go test ./internal/cli -run TestReferenceMatchesHelp -update-reference
