#!/usr/bin/env bash
# The primary site stops without closing a connection, while a feed and a continuous backup run. No command is given. CONTROL=1 leaves it running.
source "$(dirname "$0")/../lib/common.sh" || exit 2
watch_pid=
clean_up_extra() {
	[ -z "$watch_pid" ] || { kill -KILL "$watch_pid"; wait "$watch_pid"; } 2>/dev/null
	cluster=$directory/restored delete_cluster
}
has_output() { run_cli "${@:2}" | grep -- "$1"; }
is_restorable() { [[ $(run_cli restore "$directory/backup" --list --output json | jq --raw-output '[.[].end.time] | max // ""') > $1 ]]; }

run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --standby-nodes 1 --witness --auto-failover-delay 3s
wait_until has_output 'Auto failover *armed' status
"$binary" --dir "$cluster" backup --continuous "$directory/backup" >"$directory/backup.log" 2>&1 &
background_pid=$!
"$binary" --dir "$cluster" watch --prefix order/ >"$directory/watch.log" 2>&1 &
watch_pid=$!
is_watched() { run_cli put "$1" accepted && sleep 0.5 && grep "$1" "$directory/watch.log"; }
wait_until is_watched order/1
is_control_run || run_step run_cli local pause east
check_step "no site accepts writes" run_cli put --timeout 20s order/2 accepted
poll_until 30 grep order/2 "$directory/watch.log" || report_failure "the feed has not followed: $(tail -n 1 "$directory/watch.log")"
poll_until 30 is_restorable "$(date --utc +%FT%T.%3N)" || report_failure "the backup has not followed: $(tail -n 1 "$directory/backup.log")"
cluster=$directory/restored run_step run_cli local up --memory 256MiB --shards 2 --primary-nodes 1 --no-standby
cluster=$directory/restored run_step run_cli restore "$directory/backup"
cluster=$directory/restored has_value order/2 accepted || report_failure "the backup lacks a commit of the new primary"
is_control_run && report_success "the feed and the backup have every commit"

run_step run_cli local resume east
poll_until 30 has_output 'rejoin succeeded' status || report_failure "the old primary has not rejoined"
check_step "status does not say what happened" has_output 'site west took over automatically .* had heard site east for 3s' status
check_step "the audit log lacks the failover" has_output AutoFailover audit
report_success "clients, the feed and the backup have followed, and the old primary has rejoined"
