#!/usr/bin/env bash
# The link fails and the standby is suspended. The continuous backup is down until the feed has expired, and takes a new base.
# The primary dies, the standby is promoted, and the backup runs again. It must store a segment within 30 s.
# CONTROL=1 leaves out the backup's outage.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source internal/testing/scenarios/testdata/lib/lost_backup_commit.sh || exit 2
source internal/testing/scenarios/testdata/lib/backup_gap.sh || exit 2

lose_commit_before_gap
get_last_segment() { ls "$location/log" | grep -E '^[0-9]+$' | tail -n 1; }
has_new_segment() { [ "$(get_last_segment)" != "$last_segment" ]; }
last_segment=$(get_last_segment) start_seconds=$SECONDS
start_backup
poll_until 30 has_new_segment || report_failure "30 s after the promotion, the backup has stored no segment: $(tail -n 1 "$directory/backup.log")"
report_success "the backup stored a segment after $((SECONDS - start_seconds)) s"
