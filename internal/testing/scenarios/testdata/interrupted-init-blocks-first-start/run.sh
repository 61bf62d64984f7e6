#!/usr/bin/env bash
# `init --node 1` is killed between its identity file and its log. Repeating it must complete the directory, or name the remedy.
# CONTROL=1 does not kill it. It needs strace.
source "$(dirname "$0")/../lib/common.sh"
node_pids=()
clean_up_extra() { ((${#node_pids[@]} == 0)) || { kill -KILL "${node_pids[@]}"; wait "${node_pids[@]}"; } 2>/dev/null; }

run_step hash strace
run_step run_cli init --no-tls --shards 4
run_step rm -r "$cluster/data/node-1"
is_control_run || { strace -f -o /dev/null -P "$cluster/data/node-1/wal" -e trace=mkdirat -e inject=mkdirat:signal=KILL "$binary" --dir "$cluster" init --node 1; } 2>/dev/null
repeat_output=$(run_cli init --node 1 2>&1)
[[ $repeat_output != Error* || $repeat_output = *"is already initialized" ]] || report_success "the repeated init reports the problem: $repeat_output"
for node in 1 2 3 4 5 6; do
	"$binary" --dir "$cluster" start --node "$node" 2>"$directory/node-$node.log" &
	node_pids+=($!)
done
poll_until 45 run_cli put order/1 accepted || report_failure "the repeated init printed \"$repeat_output\", and with all nodes running no write succeeds for 45 s: $(get_last_line)"
report_success "the deployment starts"
