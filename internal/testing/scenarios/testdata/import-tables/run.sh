#!/usr/bin/env bash
# Two CSV files, one of them compressed, are imported with --if-absent, and then some of their keys are deleted.
# The existing row and the first of two equal keys must stay. With CONTROL=1, there is no --if-absent, and the last lines win.
source "$(dirname "$0")/../lib/common.sh"
import_table() { run_cli import --format csv --key 'shipment/{$id}' "$@"; }

run_step run_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 512MiB
run_step run_cli put 'shipment/{1}' existing
printf 'id,weight\n1,10\n2,20\n2,21\n' >"$directory/first.csv"
printf 'id;weight\r\n3;30\r\n4;40\r\n' | gzip >"$directory/second.csv.gz"
flags=(--if-absent) first=existing second='{"id":"2","weight":20}'
! is_control_run || flags=() first='{"id":"1","weight":10}' second='{"id":"2","weight":21}'
check_step "the import has failed" import_table "${flags[@]}" --json-columns weight "$directory/first.csv" "$directory/second.csv.gz"
is_control_run || [ "$(grep --count '^exists: shipment/{[12]}$' "$directory/step.log")" = 2 ] || report_failure "the existing keys are not listed: $(get_last_line)"
check_step "the first row is not $first" has_value 'shipment/{1}' "$first"
check_step "the second row is not $second" has_value 'shipment/{2}' "$second"

check_step "the deletion by a table has failed" import_table --delete - <<<$'id\n1\n3'
check_step "the deletion by a line has failed" run_cli import - <<<'{"key":"shipment/{2}","delete":true}'
keys=$(run_cli export 2>/dev/null | jq --raw-output .key | paste -s)
[ "$keys" = 'shipment/{4}' ] || report_failure "the remaining keys are $keys"
printf 'id,weight\n5,50\n6\n' >"$directory/invalid.csv"
! import_table "$directory/first.csv" "$directory/invalid.csv" >"$directory/step.log" 2>&1 && grep --quiet 'invalid.csv: line 3' "$directory/step.log" ||
	report_failure "the error does not name the file and the line: $(get_last_line)"
report_success "the rows are as expected"
