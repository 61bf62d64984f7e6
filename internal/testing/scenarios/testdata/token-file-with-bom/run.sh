#!/usr/bin/env bash
# A token file is saved as UTF-8 with a byte order mark, and as UTF-16, as Windows PowerShell's `>` writes it.
# With CONTROL=1, both files are plain UTF-8.
# expected-failure: utf-8|utf-16
source "$(dirname "$0")/../lib/common.sh"

run_step run_cli local up --shards 1 --primary-nodes 1 --no-standby --tls --memory 512MiB
run_step run_cli put key value
token=$(run_cli token create dashboard --role read 2>"$directory/step.log") || report_setup_error "token create failed"
printf '%s\r\n' "$token" | tee "$directory/utf-8.token" "$directory/utf-16.token" >"$directory/plain.token"
wait_until has_value key value --token-file "$directory/plain.token"
if ! is_control_run; then
	printf '\xef\xbb\xbf%s\r\n' "$token" >"$directory/utf-8.token"
	{ printf '\xff\xfe'; iconv --to-code UTF-16LE "$directory/plain.token"; } >"$directory/utf-16.token"
fi

for encoding in utf-8 utf-16; do
	run_cli get key --timeout 5s --token-file "$directory/$encoding.token" >"$directory/step.log" 2>&1 ||
		grep -q -i -E -- '--token-file|\.token|byte order mark|encoding' "$directory/step.log" ||
		record_failure "$encoding: $(get_last_line | cut -c1-140)"
done
report_result "each token file is accepted, or refused with its cause"
