#!/usr/bin/env bash
# `backup` runs on a machine with 8 cores and 12 GiB or more, and copies 140 MB in 24 shards over a link of 20 Mbit/s, which takes a minute.
# With CONTROL=1, it has 2 cores, so it copies 8 shards at once. It needs tc.
source "$(dirname "$0")/../lib/common.sh" || exit 2

core_count=8
! is_control_run || core_count=2
process_ids=()
clean_up_extra() { { kill -KILL "${process_ids[@]}"; wait; } 2>/dev/null; }
run_on_backup_machine() { nsenter --target "${process_ids[0]}" --net "$@"; }
has_own_network() { [ "$(readlink "/proc/${process_ids[0]}/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }

grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
run_step awk '$1 == "MemTotal:" && $2 < 12 * 2^20 { print "the machine has less than 12 GiB"; exit 1 }' /proc/meminfo
unshare --net sleep infinity &
process_ids+=($!)
wait_until has_own_network
run_step ip link add site type veth peer name backup netns "${process_ids[0]}"
for node in 1 2 3; do run_step ip address add "10.9.0.$node/24" dev site; done
run_step ip link set site up
run_step run_on_backup_machine sh -c 'ip address add 10.9.0.9/24 dev backup && ip link set backup up'

run_step run_cli init --primary-hosts 10.9.0.1,10.9.0.2,10.9.0.3 --shards 24 --data-root "$cluster/data"
run_step sed -i 's/^memory = .*/memory = "1GiB"/' "$cluster/plimsoll.toml"
for node in 1 2 3; do
	run_step run_cli init --node "$node"
	"$binary" start --dir "$cluster" --node "$node" >"$directory/node-$node.log" 2>&1 &
	process_ids+=($!)
done
wait_until run_cli status --check
head -c 105000000 /dev/urandom | base64 -w 100000 | awk '{ printf "{\"key\":\"row/%07d\",\"value\":\"%s\"}\n", NR, $0 }' >"$directory/rows.jsonl"
cli_timeout_seconds=60 run_step run_cli import "$directory/rows.jsonl"
run_step tc qdisc add dev site root tbf rate 20mbit burst 64k latency 50ms

start_seconds=$SECONDS
check_step "the backup of a healthy site has failed" run_on_backup_machine env GOMAXPROCS="$core_count" timeout 110 "$binary" --dir "$cluster" backup "$directory/backup"
run_step run_cli restore "$directory/backup" --dry-run
report_success "the backup has finished in $((SECONDS - start_seconds)) s"
