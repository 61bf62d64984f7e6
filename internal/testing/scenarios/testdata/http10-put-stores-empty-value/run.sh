#!/usr/bin/env bash
# An HTTP/1.0 PUT sends its body without Content-Length: chunked through curl, and unframed. CONTROL=1 sends Content-Length.
source "$(dirname "$0")/../lib/common.sh" || exit 2
run_step run_cli local up --memory 512MiB --shards 2 --primary-nodes 1 --no-standby
address=$(get_address 1 http_address)
for framing_header in 'Transfer-Encoding: chunked' 'Connection: close'; do
	! is_control_run || framing_header='Content-Length: 3'
	run_step run_cli put order old
	if [[ $framing_header == Transfer* ]]; then
		status_code=$(send_http_request 1 /v1/keys/order --http1.0 --request PUT --header "$framing_header" --data-binary new --output /dev/null --write-out '%{http_code}')
	else
		exec 3<>"/dev/tcp/${address/://}"
		printf 'PUT /v1/keys/order HTTP/1.0\r\nHost: %s\r\n%s\r\n\r\nnew' "$address" "$framing_header" >&3
		read -r -t 5 _ status_code _ <&3
		exec 3>&-
	fi
	value=$(run_cli get order) || report_setup_error "get failed"
	case $status_code/$value in
	204/new | 4??/old | 000/old) ;;
	*) record_failure "a PUT of \"new\" with \"$framing_header\" got $status_code, and the value is $value" ;;
	esac
done
report_result "each PUT was stored whole or refused"
