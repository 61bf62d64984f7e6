#!/usr/bin/env bash
# A Python client with a token stays open while the operator replaces the authority twice, as documented.
# Its ca_file is always current. It then writes a value of 200 kB. CONTROL=1 renews the certificates without replacing the authority.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/python.sh" || exit 2

run_step run_cli local up --tls --no-standby --primary-nodes 1 --shards 2 --memory 256MiB
run_cli token create application --role write >"$directory/token" 2>/dev/null || report_setup_error "token create failed"
wait_until run_cli --token-file "$directory/token" put marker value
start_python_probe "$cluster/tls/ca.crt" "$directory/token" "$directory/renewed"
wait_for_probe_ready
commands=(rotate-ca renew retire-ca rotate-ca renew retire-ca)
! is_control_run || commands=(renew renew)
for command in "${commands[@]}"; do
	run_step run_cli cert "$command"
	sleep 2
	wait_until run_cli put marker value
done
run_step touch "$directory/renewed"
wait_for_probe_exit
report_success "$(get_last_line)"
