#!/usr/bin/env bash
# 60 concurrent one-shot transactions of 100 kB each cross a link of 1 Mbit/s, which takes 50 s. Their timeout is 5 minutes.
# A one-shot transaction never expires, so all must commit. LANGUAGE_NAME is Java, Python or Go. CONTROL=1 uses 8 Mbit/s. It needs tc.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/java.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

rate=1mbit language=${LANGUAGE_NAME:-Java}
! is_control_run || rate=8mbit
grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs the private namespaces of TestScenarios"
run_step ip link set lo mtu 1500
run_step run_cli local up --memory 512MiB --shards 4 --primary-nodes 1 --no-standby
run_step tc qdisc add dev lo root tbf rate "$rate" burst 32k latency 50ms
case $language in
Java) build_java_probe; start_java_probe ;;
Python) start_python_probe ;;
Go) build_probe; "$directory/probe" "$(list_endpoints)" >"$directory/probe.log" 2>&1 & background_pid=$! ;;
esac
# Lost packets can silence the only node for as long, while requests with old IDs are still queued.
if [ "$language" = Java ] && ! is_control_run; then
	sleep 15
	run_step run_cli local pause 1
	sleep 3
	run_step run_cli local resume 1
fi
wait_for_probe_exit
report_success "$(get_last_line)"
