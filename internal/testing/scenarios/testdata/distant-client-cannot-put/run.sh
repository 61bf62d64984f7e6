#!/usr/bin/env bash
# One put of 500 kB over a link with 60 ms of delay each way, no loss and no rate limit. CONTROL=1 uses 10 ms.
# Run it in a private network namespace, because it adds a TUN device and an nftables table.
source "$(dirname "$0")/../lib/common.sh" || exit 2
run_step hash nft ip python3
clean_up_extra() { nft delete table ip delay_link 2>/dev/null; }
run_step run_cli local up --memory 512MiB --shards 4 --primary-nodes 1 --no-standby
delay_milliseconds=${DELAY:-60}
! is_control_run || delay_milliseconds=10
python3 "$script_directory/delay_link.py" "$delay_milliseconds" &
background_pid=$!
wait_until ip link set delay0 txqueuelen 10000 up
run_step ip address add 10.9.0.1/32 dev delay0
run_step ip route add 10.9.0.2 dev delay0 congctl "${CONGESTION_CONTROL:-cubic}"
run_step sysctl -w net.ipv4.conf.delay0.route_localnet=1
run_step nft 'table ip delay_link { chain prerouting { type nat hook prerouting priority -100; iifname "delay0" dnat to 127.0.0.1; }; }'
client_address=$(get_address 1 client_address) http_address=$(get_address 1 http_address)
head -c "${SIZE:-500000}" /dev/urandom >"$directory/value"
run_step run_cli --endpoints "10.9.0.2:${client_address##*:}" put small value
run_step curl --silent --fail --noproxy '*' --max-time 10 --write-out '%{time_total}' -X PUT --data-binary "@$directory/value" "http://10.9.0.2:${http_address##*:}/v1/keys/http"
http_seconds=$(get_last_line)
check_step "an HTTP PUT took $http_seconds s, and put failed" run_cli --endpoints "10.9.0.2:${client_address##*:}" put document --file "$directory/value"
report_success "an HTTP PUT took $http_seconds s, and put succeeded"
