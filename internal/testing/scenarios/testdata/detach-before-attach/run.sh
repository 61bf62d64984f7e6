#!/usr/bin/env bash
# The configuration lists a node, and then a site, that the disks do not know. Either may be running, so a detached site is read-only.
source "$(dirname "$0")/../lib/common.sh" || exit 2

# append_node ID SITE
append_node() {
	printf '[[nodes]]\nid = %d\nsite = "%s"\ndata_directory = "data/node-%d"\n' "$1" "$2" "$1"
	printf '%s_address = "127.0.0.1:%d"\n' client 22001 http 22002 peer 22003
}

# require_writable true|false FLAG... checks the result of a dry run.
require_writable() {
	local actual
	actual=$(run_cli site detach east "$(mktemp --directory --tmpdir="$directory")" --output json "${@:2}" 2>"$directory/step.log" | jq .writable)
	[ "$actual" = "$1" ] || report_failure "writable is '$actual' with the flags '${*:2}', expected $1: $(get_last_line)"
}

run_step run_cli local up --shards 2 --memory 512MiB --no-standby
run_step run_cli put order/1 accepted
run_step run_cli local kill east
require_writable true
config_path=$cluster/plimsoll.toml
original_config=$(<"$config_path")

{ append_node 4 east; echo 'joins_later = true'; } >>"$config_path"
require_writable false --lost 4
require_writable true --lost 4 --allow-unreported-loss

{ printf '%s\n[[sites]]\nname = "west"\nrole = "standby"\n' "$original_config"; append_node 4 west; } >"$config_path"
require_writable false
require_writable true --allow-unreported-loss
report_success "disks that precede node add or standby attach need the override"
