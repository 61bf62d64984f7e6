#!/usr/bin/env bash
# After a crash of both sites, new Go and Python clients start feeds without a token or time, while only one node runs. The other nodes
# then start and commit a row, before the consumers try again. A pause of the consumers stands for their backoff. Each feed must have
# that row, or fail. CONTROL=1 starts all nodes before the feeds.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh"
probe_pids=
clean_up_extra() { [ -z "$probe_pids" ] || { kill -KILL $probe_pids; wait $probe_pids; } 2>/dev/null; }
has_printed_end() { run_cli put order/end value && grep -E '^(order/end|error)' "$directory/$1.log"; }

build_probe
run_step run_cli local up --shards 2 --standby-nodes 1 --memory 512MiB
wait_until run_cli put start-marker value
run_step run_cli local kill east west
if is_control_run; then
	run_step run_cli local up
	wait_until run_cli put start-marker value
else
	run_step run_cli local restart 1
fi
"$directory/probe" $(list_endpoints | tr , ' ') >"$directory/Go.log" 2>&1 &
probe_pids+=" $!"
"$python" "$script_directory/probe.py" "$(list_endpoints)" >"$directory/Python.log" 2>&1 &
probe_pids+=" $!"
for language in Go Python; do wait_until grep '^ready' "$directory/$language.log"; done
sleep 1
# A consumer whose feed has failed has already exited.
kill -STOP $probe_pids 2>/dev/null
run_step run_cli local up
wait_until run_cli put order/1 booked
wait_until has_value order/1 booked --standby
sleep 1
kill -CONT $probe_pids 2>/dev/null
for language in Go Python; do
	wait_until has_printed_end "$language"
	echo "$language: $(uniq "$directory/$language.log" | paste -s -d ' ')"
	grep -qE '^(order/1|error)' "$directory/$language.log" || record_failure "the $language feed lacks order/1, which was sent after its iteration had begun"
done
report_result "each feed has the commit that followed its call, or has failed"
