#!/bin/bash
# watch --until T reads the standby, and watch --since T the primary, or the reverse. The link is down for the first 30 commits.
# T takes the commit times that either site prints. With CONTROL=1, both windows read the primary.
source "$(dirname "$0")/../lib/common.sh" || exit 2
get_time() { date --utc +%FT%T.%NZ; }
second_site=--standby
! is_control_run || second_site=--standby=false
run_step run_cli local up --shards 4 --memory 512MiB
sleep 2
start_time=$(get_time)
sleep 1
run_step run_cli local link --cut
for index in $(seq 60); do
	run_step run_cli put --endpoints "$(get_address 1 client_address)" "row/$index" value
	((index != 30)) || run_step run_cli local link --heal
done
sleep 1
end_time=$(get_time)
sleep 1
list_commits() { run_cli watch "$@" | jq --raw-output '.commit_timestamp + " " + .commit_time'; }
list_commits --since "$start_time" --until "$end_time" >"$directory/first"
list_commits --since "$start_time" --until "$end_time" $second_site >"$directory/second"
[ "$(cat "$directory/first" "$directory/second" | wc -l)" = 120 ] || report_setup_error "a site did not print 60 commits"
echo "$(diff "$directory/first" "$directory/second" | grep -c '^<') of 60 commits have two times"
paste "$directory/first" "$directory/second" | head -n 5
skip_count=0 repeat_count=0 split_count=0
for time in $(cut -d ' ' -f 2 "$directory/first" | awk 'NR % 4 == 0'); do
	boundary=$(date --utc --date "$time + 0.000001 seconds" +%FT%T.%NZ)
	for sites in "--standby=false $second_site" "$second_site --standby=false"; do
		{ list_commits --since "$start_time" --until "$boundary" ${sites% *}; list_commits --since "$boundary" --until "$end_time" ${sites#* }; } | cut -d ' ' -f 1 >"$directory/union"
		((++split_count))
		[ "$(sort -u "$directory/union" | wc -l)" = 60 ] || ((++skip_count))
		[ -z "$(sort "$directory/union" | uniq -d)" ] || ((++repeat_count))
	done
done
((skip_count + repeat_count == 0)) || report_failure "of $split_count pairs of adjacent windows, $skip_count skipped commits and $repeat_count repeated commits"
report_success "all $split_count pairs of adjacent windows had each commit once"
