#!/usr/bin/env bash
# A continuous backup is encrypted, and its key is rotated. No file may be readable, a wrong or missing key must be named
# and change nothing, and a restore needs both keys. With CONTROL=1, the key is not rotated.
source "$(dirname "$0")/../lib/common.sh"
source "$(dirname "$0")/../lib/seed.sh"
generate_key() { head -c 32 /dev/urandom | base64; }
live=$directory/live
# run_backup KEY_FILE VALUE stores a commit of VALUE.
run_backup() {
	"$binary" --dir "$source_cluster" backup --continuous --segment-interval 1s --encryption-key-file "$1" "$live" 2>"$directory/backup.log" &
	background_pid=$!
	wait_until run_cli restore "$live" --dry-run --encryption-key-file "$1"
	run_step run_source_cli put marker "$2"
	sleep 0.5
	wait_until run_cli restore "$live" --dry-run --encryption-key-file "$1" --to "$(date --utc +%FT%T.%3NZ)"
	kill "$background_pid"
	wait "$background_pid"
	background_pid=
}
list_files() { find "$live" -type f | sort; }
require_key_error() {
	! run_source_cli "$@" >"$directory/step.log" 2>&1 && grep --quiet 'wrong encryption key' "$directory/step.log" ||
		report_failure "$* has not reported a wrong key: $(get_last_line)"
}

start_source
generate_key >"$directory/old.key"
generate_key >"$directory/other.key"
{ is_control_run || generate_key; cat "$directory/old.key"; } >"$directory/both.key"
run_backup "$directory/old.key" first
run_backup "$directory/both.key" second
for file in $(list_files); do [ "$(head -c 4 "$file")" = PLEN ] || report_failure "$file is not encrypted"; done

files=$(list_files)
require_key_error backup --continuous "$live"
require_key_error backup --continuous "$live" --encryption-key-file "$directory/other.key"
require_key_error restore "$live" --dry-run
require_key_error restore "$live" --list --encryption-key-file "$directory/other.key"
is_control_run || require_key_error restore "$live" --dry-run --encryption-key-file "$directory/old.key"
[ "$(list_files)" = "$files" ] || report_failure "a command with a wrong key has changed the backup"

run_step run_source_cli export "$directory/expected.jsonl"
run_step run_cli local up --shards 2 --primary-nodes 1 --no-standby --memory 512MiB
check_step "the restore has failed" run_cli restore "$live" --encryption-key-file "$directory/both.key"
check_step "the restore has other rows" has_rows "$directory/expected.jsonl"
run_step run_cli backup "$directory/single" --encryption-key-file "$directory/old.key"
check_step "the single backup is not intact" run_cli restore "$directory/single" --dry-run --encryption-key-file "$directory/old.key"
require_key_error restore "$directory/single" --dry-run
report_success "the backup is encrypted and restorable"
