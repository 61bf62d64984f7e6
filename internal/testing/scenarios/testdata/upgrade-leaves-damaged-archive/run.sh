#!/usr/bin/env bash
# The previous release's continuous backup is stopped for the upgrade while it writes its second base.
# With CONTROL=1, it is stopped after that base is complete.
source "$(dirname "$0")/../lib/common.sh" || exit 2
location=$directory/backup previous_binary=$directory/plimsoll-previous
start_backup() { "$1" --dir "$cluster" backup --continuous --standby=false --segment-interval 300ms "$location" "${@:2}" 2>>"$directory/backup.log" & background_pid=$!; }
stop_backup() { kill "$background_pid"; kill -CONT "$background_pid"; wait "$background_pid"; background_pid=; } 2>/dev/null
count_manifests() { find "$location/base" -name manifest.json | wc -l; }
has_manifests() { [ "$(count_manifests)" -ge "$1" ]; }
# Succeeds, with the backup paused, if a base other than the first has a data file and no manifest.
pause_in_later_base() {
	local bases deadline=$((SECONDS + 25))
	while [ "$SECONDS" -lt "$deadline" ]; do
		bases=("$location"/base/*)
		[ "${#bases[@]}" -gt 1 ] && [ ! -e "${bases[-1]}/manifest.json" ] && compgen -G "${bases[-1]}/shard-*" || continue
		kill -STOP "$background_pid"
		[ -e "${bases[-1]}/manifest.json" ] || return 0
		kill -CONT "$background_pid"
	done
	return 1
}

build_release 148423d "$previous_binary"
binary=$previous_binary run_step run_cli local up --no-standby --primary-nodes 1 --shards 32 --memory 512MiB
generate_rows 200000 >"$directory/rows.jsonl"
binary=$previous_binary run_step run_cli import "$directory/rows.jsonl"
start_backup "$previous_binary" --base-interval 4s
if is_control_run; then wait_until has_manifests 2; else run_step pause_in_later_base; fi
stop_backup
binary=$previous_binary run_step run_cli restore "$location" --dry-run
run_step run_cli local restart 1
start_backup "$binary"
sleep 6
cut -c 1-260 "$directory/backup.log"
echo "bases: $(ls "$location/base" | xargs), of which $(count_manifests) have a manifest"
check_step "restore --dry-run rejects an intact archive that the previous release accepts" run_cli restore "$location" --dry-run
report_success "the archive is verified after the upgrade"
