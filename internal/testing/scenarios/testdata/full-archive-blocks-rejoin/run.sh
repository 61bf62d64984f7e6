#!/usr/bin/env bash
# The primary writes until its commit archive is full, with the default commit_archive. The standby is promoted, and the old primary
# must be able to rejoin. It needs root, for a tmpfs. CONTROL=1 fills about half of the archive.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90 data_directory=$cluster/data/node-1
clean_up_extra() { umount --lazy "$data_directory" 2>/dev/null; }
is_archive_full() { run_cli status --output json | jq --exit-status 'any(.findings[]; .kind == "commit_archive_full")'; }
# run_load PREFIX FLAG... commits transactions that each overwrite one of 64 values of 100 kB, and write three small rows.
run_load() {
	"$directory/probe" -endpoints "$(run_cli local list --output json | jq --raw-output '[.nodes[].client_address] | join(",")')" \
		-output "$directory/acknowledged" -padding 100000 -prefix "$@"
}
fill_archive() { run_load "p$SECONDS-" -count 100 -duration 10s; is_archive_full; }
has_disk_error() { grep --no-filename 'no space left on device' "$cluster"/logs/node-1*; }
describe_disk() { echo "$(df -m --output=avail "$data_directory" | tail -n 1 | tr -d ' ') MiB free, archive $(du -cm "$data_directory"/base/*/*.commits 2>/dev/null | tail -n 1 | cut -f 1) MiB"; }

build_probe
run_step run_cli local up --memory 256MiB --shards "${SHARD_COUNT:-1}" --primary-nodes 1 --standby-nodes 1
# These are about 3% of the disk. The defaults are 5% and at most 1 GiB.
run_step sed -i 's/^log_retention = .*/log_retention = "16MiB"/; s/^min_free_disk = .*/min_free_disk = "16MiB"/' "$cluster/plimsoll.toml"
run_step run_cli local kill east
run_step mv "$data_directory" "$directory/node-1"
run_step mkdir "$data_directory"
run_step mount -t tmpfs -o size=600M tmpfs "$data_directory"
run_step cp -a "$directory/node-1/." "$data_directory"
run_step run_cli local restart east
wait_until run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli standby suspend
run_step run_cli local link --cut
if is_control_run; then
	run_step run_load control -count 1400 -duration 100s
else
	poll_until 200 fill_archive || report_setup_error "the archive is not full"
fi
run_step run_cli local kill east
run_step run_cli promote --force --allow-unreported-loss
echo "before the rejoin: $(describe_disk)"
run_step run_cli local link --heal
run_step run_cli local restart east

cli_timeout_seconds=150 run_cli rejoin --site east >"$directory/rejoin.log" 2>&1 && report_success "the old primary has rejoined: $(describe_disk)"
has_disk_error >"$directory/step.log" || report_setup_error "rejoin failed without a full disk: $(tail -n 1 "$directory/rejoin.log")"
run_cli standby discard-archive --force --site east 2>&1
report_failure "the rejoin does not finish, and node 1 logged $(wc -l <"$directory/step.log") times that its disk is full ($(describe_disk)): $(tail -n 1 "$directory/rejoin.log")"
