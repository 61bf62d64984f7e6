#!/usr/bin/env bash
# Both sites are restored, and the standby's copy has a commit that the primary's lacks. The commands that `status` names must end the outage.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$script_directory/../lib/disk_snapshots.sh" || exit 2

advises_promotion() { run_cli status | grep "keep the standby's history with .plimsoll promote --force"; }

run_step run_cli local up --memory 256MiB --shards 4 --lag-limit 3s
kill_sites
save_disks 1 2 3
start_sites
run_step run_cli put order/1 accepted
wait_until has_value order/1 accepted --standby
kill_sites
save_disks 4 5 6
run_step rm -r "$cluster"/data/node-*
for node in 1 2 3 4 5 6; do run_step mv "$directory/saved-node-$node" "$cluster/data/node-$node"; done
run_step run_cli local restart east west
wait_until advises_promotion

promotion=(promote --force --site west --allow-fewer-replicas)
needs_override() { run_cli "${promotion[@]}" 2>&1 | tee /dev/stderr | grep -q 'pass --allow-unreported-loss'; }
check_step "the promotion does not ask for the override" poll_until 10 needs_override
check_step "west cannot be promoted" run_cli "${promotion[@]}" --allow-unreported-loss
grep -q 'any commit on the other site' "$directory/step.log" || report_failure "the loss window has an end: $(get_last_line)"
check_step "east cannot rejoin" run_cli rejoin --site east
check_step "west lacks the commit" has_value order/1 accepted
check_step "west accepts no write" run_cli put order/1 shipped
check_step "the sites differ" poll_until 20 run_cli verify
report_success "west has taken over with the commit of its copy"
