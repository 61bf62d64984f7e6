#!/usr/bin/env bash
# The operator changes the witness's host and a node's host in the configuration, and runs `cert renew`, as docs/operate/deployment.md says.
# With CONTROL=1, only the node's host changes.
# expected-failure: a scrape of the witness fails
source "$(dirname "$0")/../lib/common.sh" || exit 2

witness_host=127.0.1.9
run_step run_cli init --primary-hosts 127.0.1.1,127.0.1.2,127.0.1.3 --standby-hosts 127.0.1.4 --witness "$witness_host" --data-root "$cluster/data"
run_step sed -i 's/127\.0\.1\.4:/127.0.2.4:/' "$cluster/plimsoll.toml"
if ! is_control_run; then
	witness_host=127.0.2.9
	run_step sed -i "s/127\.0\.1\.9:/$witness_host:/" "$cluster/plimsoll.toml"
fi
run_step run_cli config check
run_step run_cli cert renew

"$binary" witness start --dir "$cluster" >"$directory/witness.log" 2>&1 &
background_pid=$!
wait_until grep 'witness started' "$directory/witness.log"
http_address=$(awk -F'"' '$0 == "[witness]" { found = 1 } found && $1 == "http_address = " { print $2; exit }' "$cluster/plimsoll.toml")
check_step "a scrape of the witness fails after \`cert renew\`" bash -o pipefail -c '"$@" 2>&1 >/dev/null | sed -n 1p' _ \
	curl --silent --show-error --fail --noproxy '*' --max-time 10 --cacert "$cluster/tls/ca.crt" --cert "$cluster/tls/client-admin.pem" "https://$http_address/metrics"
report_success "the witness's certificate is valid for $witness_host"
