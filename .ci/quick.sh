# The checks of `.ci/run --quick`, which sources this file.

# list_changed_files BASE_COMMIT PATHSPEC... omits deleted files.
list_changed_files() {
  git diff --name-only --diff-filter=d "$1" -- "${@:2}"
}

# list_changed_packages BASE_COMMIT omits the scenarios' probes and the module in contrib.
list_changed_packages() {
  list_changed_files "$1" '*.go' ':!*/testdata/*' ':!contrib' | xargs --no-run-if-empty dirname | sort --unique | sed 's|^|./|'
}

run_quick_checks() {
  local base=$1 packages slow_packages fast_packages sources scenarios
  mapfile -t packages < <(list_changed_packages "$base")
  # These suites start many processes for minutes, so only the full run has them.
  mapfile -t slow_packages < <(list_changed_packages "$base" | grep -vE '/internal/(testing|harness/drill)(/|$)')
  mapfile -t fast_packages < <(go list ./... | sed "s|^$(go list -m)|.|" | grep -vxFf <(printf '%s\n' "${slow_packages[@]}"))
  sources=$(list_changed_files "$base" '*.go' ':!*_test.go' | paste --serial --delimiters ,)
  scenarios=$(list_changed_files "$base" internal/testing/scenarios/testdata | cut -d/ -f5 | sort --unique | paste --serial --delimiters '|')

  run_step install_linter
  run_check check_formatting
  run_check go mod tidy -diff
  start_check go vet -tags slow ./...
  start_check go test -vet off "${fast_packages[@]}"
  if [ -n "$(list_changed_files "$base" '*.proto' '*.pb.go')" ]; then
    start_check scripts/generate.sh --check
  fi
  if [ "${#packages[@]}" -gt 0 ]; then
    start_check golangci-lint run "${packages[@]}"
  fi
  if [ "${#slow_packages[@]}" -gt 0 ]; then
    start_check go test -vet off -tags slow -skip '^TestTimeLimits' "${slow_packages[@]}"
  fi
  if [ -n "$sources" ]; then
    start_check go test ./internal/testing/mutation -run TestMutants -seeds 300 -files "$sources"
  fi
  if [ -n "$(list_changed_files "$base" clients/java api/plimsollv1/{kv,feed,reconcile}.proto)" ]; then
    start_check scripts/check-java-client.sh
  fi
  if [ -n "$(list_changed_files "$base" clients/python api/plimsollv1/{kv,feed,reconcile}.proto)" ]; then
    start_check scripts/check-python-client.sh
  fi
  wait_for_checks
  if [ -n "$scenarios" ]; then
    run_step install_scenario_tools
    run_check go test -tags slow ./internal/testing/scenarios -run "TestScenarios/^($scenarios)\$"
  fi
}
