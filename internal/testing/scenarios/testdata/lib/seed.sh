# Helpers for the scenarios that load the backup of a source cluster into another. They source it after common.sh.
source_cluster=$directory/source
run_source_cli() { cluster=$source_cluster run_cli "$@"; }
clean_up_extra() { cluster=$source_cluster delete_cluster; }
# start_source [--primary-nodes COUNT]
start_source() {
	run_step run_source_cli local up --shards 4 --primary-nodes "${2:-1}" --no-standby --memory 512MiB
	generate_rows 20000 >"$directory/rows.jsonl"
	run_step run_source_cli import "$directory/rows.jsonl"
}
# create_stopped_target FLAG... leaves a local cluster whose nodes have empty data directories.
create_stopped_target() {
	run_step run_cli local up --memory 512MiB "$@"
	run_step run_cli local wipe east west
}
initialize_node() { run_cli init --node "$@"; }
# has_rows FILE EXPORT_FLAG... compares the keys and values of the target with an export.
has_rows() { cmp <(jq --compact-output '[.key, .value]' "$1") <(run_cli export "${@:2}" 2>/dev/null | jq --compact-output '[.key, .value]'); }
get_version() { run_cli get "$1" --output json | jq --raw-output '.. | .version? // empty'; }
