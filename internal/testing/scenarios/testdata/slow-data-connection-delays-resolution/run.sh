#!/usr/bin/env bash
# All five nodes run, and only the data connection between nodes 1 and 2 is delayed by 3 s each way. Every shard has a majority without that
# connection, so node 5 must decide an interrupted commit within 5 s. With CONTROL=1, the proxies add no delay.
source "$(dirname "$0")/../lib/common.sh"

grep -qa "ip link set lo up" /proc/1/cmdline || report_setup_error "the script needs private network and PID namespaces"
build_probe
delay_milliseconds=${DELAY_MS:-3000}
! is_control_run || delay_milliseconds=0
run_step timeout 90 "$directory/probe" -binary "$binary" -dir "$directory/nodes" -proxies -shards 16 \
	-plan "delay 1 2 $delay_milliseconds,delay 2 1 $delay_milliseconds,wait 30000"
summary=$(get_last_line)
[[ $summary =~ in\ doubt\ ([0-9.]+)(m?s) ]] || report_setup_error "the probe printed no resolution time"
[ "${BASH_REMATCH[2]}" = ms ] || awk "BEGIN { exit ${BASH_REMATCH[1]} > 5.5 }" || report_failure "a commit stayed in doubt for over 5 s: $summary"
report_success "$summary"
