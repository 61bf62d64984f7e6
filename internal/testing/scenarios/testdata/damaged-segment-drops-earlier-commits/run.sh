#!/usr/bin/env bash
# One byte of a late archive segment of a shard's only replica is damaged, and the operator deletes that file, as the node advises.
# A transaction in an earlier, intact segment must still be exported whole. CONTROL=1 leaves out the damage.
source "$(dirname "$0")/../lib/common.sh" || exit 2
cli_timeout_seconds=90
list_segments() { find "$cluster/data" -name '*.commits' | sort --version-sort; }
has_advice() { grep --recursive --include='*.log' --no-filename 'delete that file, and its commits are exported only as rows' "$cluster"; }

run_step run_cli local up --memory 256MiB --shards 1 --primary-nodes 2 --primary-replicas 1 --standby-nodes 1
# The archive is for commits that outlast the log. A small log shortens the run.
run_step sed -i 's/^log_retention = .*/log_retention = "16MiB"/' "$cluster/plimsoll.toml"
run_step run_cli local restart east
wait_until run_cli put replication-marker value
wait_until has_value replication-marker value --standby
run_step run_cli standby suspend
run_step run_cli local link --cut
run_step run_cli txn 'put order/1 accepted' 'put order/2 accepted'
head -c 2000000 /dev/urandom >"$directory/document"
for _ in $(seq 130); do run_step run_cli put document --file "$directory/document" --timeout 60s; done

segment_count=$(list_segments | wc -l) damaged_segment=$(list_segments | tail -n 3 | head -n 1)
[ "$segment_count" -ge 10 ] || report_setup_error "the archive has only $segment_count segments"
if ! is_control_run; then
	printf 'XXXX' | dd of="$damaged_segment" bs=1 seek=1000 conv=notrunc status=none
	# The copy to the new replica reads the damaged segment.
	cli_timeout_seconds=5 run_cli site set-replicas 2 --site east >"$directory/step.log" 2>&1
	poll_until 60 has_advice || report_setup_error "the node did not report the damage"
	run_step run_cli local kill east
	run_step rm "$damaged_segment"
	run_step run_cli local restart east
	run_step run_cli standby suspend --allow-unreported-loss
fi
poll_until 90 run_cli site set-replicas 2 --site east || report_setup_error "the site did not grow"

run_step run_cli local kill east
run_step run_cli promote --force --allow-fewer-replicas --allow-unreported-loss
run_step run_cli local link --heal
run_step run_cli local restart east
poll_until 120 run_cli rejoin --site east || report_setup_error "rejoin failed"
run_cli reconcile export >"$directory/entries.jsonl" 2>"$directory/step.log" || report_setup_error "reconcile export failed"
document_count=$(jq --slurp 'map(select(.complete and .mutations[0].key == "document")) | length' "$directory/entries.jsonl")
run_step jq --slurp --raw-output 'map(select(any(.mutations[]; .key // "" | startswith("order/"))) | "\(.complete):\(.mutations | length)") | join(" ")' "$directory/entries.jsonl"
grep -q true:2 "$directory/step.log" && [ "$document_count" -ge 127 ] ||
	report_failure "1 of $segment_count segments was deleted; the first transaction has the entries (complete:mutations) $(get_last_line), and $document_count of 130 documents are whole"
report_success "the transactions of the intact segments were exported whole"
