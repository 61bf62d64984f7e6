#!/usr/bin/env bash
# The standby is detached beside its running primary, which gives a read-only deployment. That is detached again with --allow-unreported-loss.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2

# is_plan_writable CLI_FUNCTION ARGUMENT...
is_plan_writable() {
	run_step "$@" site detach west "$(mktemp --directory --tmpdir="$directory")" --allow-unreported-loss
	grep --quiet 'deployment is writable' "$directory/step.log"
}
run_step run_cli local up --shards 2 --memory 256MiB
run_step run_cli put order/1 accepted
wait_until run_cli verify
run_step run_cli local kill west
run_step run_cli local pause east
! is_plan_writable run_cli || record_failure "the override covers a paused primary"
run_step run_cli local resume east
run_step run_cli site detach west "$detached" --force
! is_plan_writable run_detached_cli || record_failure "the second detachment is writable beside the running primary"
run_step run_cli local kill east
is_plan_writable run_detached_cli || record_failure "the second detachment is read-only although the primary has stopped"
report_result "the override covers only a stopped primary"
