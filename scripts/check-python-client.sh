#!/usr/bin/env bash
# Checks the Python client: generated code, lint and types, and then its tests, its README's quick start and
# the conformance suite against the built and installed package. It needs Go and micromamba.
# With --generate, it only rewrites the generated code. With --install, it only installs the interpreter and the tools.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(python=3.12 grpcio=1.78.1 grpcio-tools=1.78.1 grpcio-status=1.78.1 protobuf=6.33.5
  pytest=9.1.1 mypy=1.20.0 ruff=0.16.9 types-protobuf=7.34.1.20260518 python-build setuptools pip)
environment="$PWD/bin/python"
python="$environment/bin/python"
generated_directory=clients/python/src/plimsoll/_proto
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1

install_tools() {
  if [ "$(cat "$environment/packages.txt" 2>/dev/null)" != "${packages[*]}" ]; then
    micromamba create --yes --quiet --prefix "$environment" --override-channels --channel conda-forge "${packages[@]}"
    echo "${packages[*]}" >"$environment/packages.txt"
  fi
}

# protoc derives a module's name from the path of its source, so the sources are copied into the package's path.
generate_code() {
  local sources="$work_directory/proto/plimsoll/_proto" name
  mkdir -p "$sources" "$1/plimsoll/_proto"
  for name in kv feed reconcile; do
    sed 's|^import "api/plimsollv1/|import "plimsoll/_proto/|' "api/plimsollv1/$name.proto" >"$sources/$name.proto"
  done
  "$python" -m grpc_tools.protoc -I "$work_directory/proto" --python_out "$1" --pyi_out "$1" "$sources"/*.proto
  touch "$1/plimsoll/_proto/__init__.py"
}

install_tools
[ "${1:-}" != --install ] || exit 0
if [ "${1:-}" = --generate ]; then
  generate_code clients/python/src
  exit
fi

generate_code "$work_directory/generated"
if ! diff -rq --exclude __pycache__ "$work_directory/generated/plimsoll/_proto" "$generated_directory"; then
  echo "$generated_directory is out of date: run scripts/check-python-client.sh --generate" >&2
  exit 1
fi
(
  cd clients/python
  "$environment/bin/ruff" format --no-cache --check
  "$environment/bin/ruff" check --no-cache
  "$python" -m mypy --cache-dir "$work_directory/mypy"
)

cp -r clients/python "$work_directory/source"
cp LICENSE "$work_directory/source"
"$python" -m build --no-isolation --outdir "$work_directory/dist" "$work_directory/source" >/dev/null
"$python" -m venv --system-site-packages --without-pip "$work_directory/venv"
python="$work_directory/venv/bin/python"
"$python" -m pip install --quiet --no-index "$work_directory"/dist/*.whl

if [ -z "${PLIMSOLL_TEST_BINARY:-}" ]; then
  export PLIMSOLL_TEST_BINARY="$work_directory/plimsoll"
  go build -o "$PLIMSOLL_TEST_BINARY" ./cmd/plimsoll
fi
"$python" -m pytest --quiet -p no:cacheprovider --basetemp "$work_directory/pytest" clients/python/tests
PLIMSOLL_DRIVER_PYTHON="'$python' '$PWD/clients/python/tests/conformance_driver.py'" \
  go test -tags slow -count 1 ./internal/testing/conformance
