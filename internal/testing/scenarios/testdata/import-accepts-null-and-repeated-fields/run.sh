#!/usr/bin/env bash
# `import` gets lines with a null or a repeated `version`, and with a null `value_base64` beside `value`.
# CONTROL=1 uses the same faults in the fields `value` and `key`.
# expected-failure: import accepts
source "$(dirname "$0")/../lib/common.sh" || exit 2
lines=('{"key":"a","value":"1","version":null}' '{"key":"b","value":"1","version":"1","version":"2"}' '{"key":"c","value":"1","value_base64":null}')
! is_control_run || lines=('{"key":"a","value":null}' '{"key":"b","value":"1","value":"2"}' '{"key":null,"value":"1"}')

run_step run_cli local up --no-standby --primary-nodes 1 --memory 256MiB --shards 1
for line in "${lines[@]}"; do
	echo "$line" >"$directory/rows.jsonl"
	! run_cli import "$directory/rows.jsonl" || record_failure "import accepts $line"
done
report_result "import refuses all ${#lines[@]} lines"
