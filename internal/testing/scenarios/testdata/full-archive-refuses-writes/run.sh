#!/usr/bin/env bash
# While the lag limit is lifted, the commit archive reaches its limit. Writes must stop until an operator
# discards it, which must work without the standby and free the space. CONTROL=1 writes less than the limit.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90
has_finding() { run_cli status --output json | jq --exit-status --arg kind "$1" 'any(.findings[]; .kind == $kind)'; }
has_no_segments() { ! compgen -G "$cluster/data/node-1/base/*/*.commits"; }
put_document() { run_cli put document --file "$directory/document" --timeout "${1:-60s}"; }
fill_archive() { put_document 5s; has_finding commit_archive_full; }
is_write_refused() { ! run_cli put small value --timeout 2s >"$directory/put.log" 2>&1 && grep discard-archive "$directory/put.log"; }

run_step run_cli local up --memory 256MiB --shards 1 --primary-nodes 1 --standby-nodes 1
run_step sed -i 's/^log_retention = .*/&\ncommit_archive = "120MiB"/' "$cluster/plimsoll.toml"
run_step run_cli local restart east
wait_until run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli standby suspend
run_step run_cli local kill west
head -c 2000000 /dev/urandom >"$directory/document"
for _ in $(seq 50); do check_step "a write below the limit failed" put_document; done
check_step "status has no warning about the archive" poll_until 20 has_finding commit_archive_growing
run_cli status >"$directory/status.txt"
check_step "status does not give the time left" grep -E 'Commit archive .* of 126 MB on node 1, about .* left' "$directory/status.txt"
! is_control_run || report_success "writes below the limit succeed"

check_step "status does not report a full archive" poll_until 150 fill_archive
check_step "no write was refused for the archive" poll_until 20 is_write_refused
check_step "a read failed" has_value replication-marker value
! run_cli standby discard-archive || report_failure "the archive was discarded without --force"
check_step "the archive was not discarded" run_cli standby discard-archive --force
check_step "writes did not resume" put_document
poll_until 20 has_no_segments || report_failure "the archive's files remain"
check_step "status does not report the discarded archive" has_finding commit_archive_discarded
report_success "the full archive stopped writes until it was discarded"
