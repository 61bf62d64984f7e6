#!/usr/bin/env bash
# With auto_suspend_delay, the standby is promoted while the link is cut. Clients of both sites then insert the same key.
# The promotion comes once before the suspension and once after it. CONTROL=1 leaves out that setting.
source "$(dirname "$0")/../lib/common.sh" || exit 2

insert_key() { send_http_request "$1" /v1/keys/order/1 --fail --request PUT --header 'If-None-Match: *' --data-binary "node $1"; }
is_suspended() { run_cli status | grep -q 'suspended automatically'; }

! run_cli local up --auto-suspend-delay 3s 2>"$directory/step.log" || report_failure "auto_suspend_delay was accepted without a witness"
grep -q 'plimsoll witness add' "$directory/step.log" || report_failure "the refusal names no step: $(get_last_line)"

flags=(--auto-suspend-delay 3s --witness)
! is_control_run || flags=()
for order in before after; do
	run_step run_cli local up --memory 512MiB --shards 4 "${flags[@]}"
	run_step run_cli put replication-marker value
	wait_until has_value replication-marker value --standby
	run_step run_cli local link --cut
	[ "$order" = before ] || is_control_run || wait_until is_suspended
	run_step run_cli promote --force
	wait_until insert_key 4
	# Without a witness, the old primary acknowledges writes for the lag limit of 10 s.
	! is_control_run || sleep 11
	! poll_until 21 insert_key 1 || report_failure "both sites acknowledged the insertion of one key, with the promotion $order the suspension"
	delete_cluster
done
report_success "the old primary acknowledged no write"
