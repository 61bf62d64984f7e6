#!/usr/bin/env bash
# An application is killed during its large commits, up to 150 times. CONTROL=1 lets it finish them, 60 times.
# TLS=1 uses TLS and a token.
source "$(dirname "$0")/../lib/common.sh" || exit 2
build_probe
probe_flags=(-runs 150)
! is_control_run || probe_flags=(-control -runs 60)
if [ "${TLS:-0}" = 1 ]; then
	run_step run_cli local up --memory 1GiB --shards 8 --no-standby --tls
	run_cli token create application --role write >"$directory/token" 2>/dev/null
	probe_flags+=(-ca-file "$cluster/tls/ca.crt" -token-file "$directory/token")
else
	run_step run_cli local up --memory 1GiB --shards 8 --no-standby
fi
start_probe "${probe_flags[@]}"
wait_for_probe_exit
report_success "$(get_last_line)"
