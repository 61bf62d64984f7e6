#!/usr/bin/env bash
# Each node of a site with TLS has a directory that stands for its machine. Every conversion is killed after growing delays until it finishes.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

# detach_on NODE [COMMAND...] runs the command on the machine of NODE, under COMMAND.
detach_on() { "${@:2}" "$binary" --dir "$directory/machine-$1" site detach east "$directory/machine-$1/new" --force; }
# carry_output FROM TO
carry_output() { run_step cp -a "$directory/machine-$1/new" "$directory/machine-$2/"; }
convert_amid_kills() {
	local delay
	for delay in $(seq 0.010 0.002 3); do
		# Without --foreground, timeout kills itself too, and returns before the command has released its lock.
		{ detach_on "$1" timeout --foreground --preserve-status --signal KILL "$delay"; } >"$directory/step.log" 2>&1
		case $? in
		0) echo "node $1 was killed until $delay s" && return ;;
		137) ;;
		*) report_failure "the repeat after an interruption fails: $(get_last_line)" ;;
		esac
	done
	report_setup_error "the conversion takes over 3 s"
}
hash_credentials() { find "$1" -type f -exec sha256sum {} + | sort; }

run_step run_cli local up --shards 8 --memory 512MiB --no-standby --tls
seq --format 'put order/%g accepted' 2000 >"$directory/statements"
run_step run_cli txn --timeout 60s <"$directory/statements"
has_tables() { find "$cluster/data" -name '*.table' | grep .; }
poll_until 120 has_tables || report_setup_error "no checkpoint has run"
run_step run_cli put order/last accepted
wait_until run_cli verify
run_step run_cli local kill east
for node in 1 2 3; do
	run_step mkdir -p "$directory/machine-$node/data"
	run_step cp -a "$cluster/plimsoll.toml" "$cluster/tls" "$directory/machine-$node"
	run_step mv "$cluster/data/node-$node" "$directory/machine-$node/data"
done
old_hashes=$(hash_credentials "$directory/machine-1/tls")
! "$binary" --dir "$directory/machine-1" site detach east "$directory/machine-1" --force 2>/dev/null || report_failure "the old directory is accepted for the output"

for node in 1 2 3; do
	! detach_on $node >"$directory/step.log" 2>&1 || report_failure "node $node reports success before the plan"
	carry_output $node $((node % 3 + 1))
done
convert_amid_kills 1
new_hashes=$(hash_credentials "$directory/machine-1/new/tls")
check_step "the repeat of a finished command fails" detach_on 1
[ "$(hash_credentials "$directory/machine-1/new/tls")$(hash_credentials "$directory/machine-1/tls")" = "$new_hashes$old_hashes" ] ||
	report_failure "credentials have been replaced"
for node in 2 3; do
	carry_output 1 $node
	# Real machines have the same paths.
	run_step sed --in-place "s/machine-1/machine-$node/" "$directory/machine-$node/new/plimsoll.toml"
	convert_amid_kills $node
done

for node in 1 2 3; do
	detached=$directory/machine-$node/new
	start_detached_nodes $node
done
poll_until 90 run_detached_cli put marker value || report_failure "the detached site accepts no write: $(get_last_line)"
poll_until 60 run_detached_cli verify || report_failure "the new replicas differ: $(get_last_line)"
[ "$(count_detached_rows order/)" = 2001 ] || report_failure "the detached site lacks rows"
! run_detached_cli get marker --timeout 3s --cert-file "$cluster/tls/client-admin.pem" >/dev/null 2>&1 || report_failure "an old certificate is accepted"
stop_detached_nodes

# The kept files are a whole data directory of the old deployment.
for node in 1 2 3; do run_step mv "$directory/machine-$node/data/node-$node"/before-detach-* "$cluster/data/node-$node"; done
run_step run_cli local restart east
poll_until 60 has_value order/last accepted && poll_until 60 run_cli verify || report_failure "the old files do not serve: $(get_last_line)"
report_success "interrupted commands on three machines give one deployment with its own credentials"
