#!/usr/bin/env bash
# `drill large-writes` runs with both sites and the load on one core. CONTROL=1 allows all cores.
# expected-failure: ^FAIL: .*% of the probe's requests failed, expected under 1%
# intermittent: The result depends on the speed of the core.
source "$(dirname "$0")/../lib/common.sh" || exit 2

cores=$(awk '$1 == "Cpus_allowed_list:" { print $2 }' /proc/self/status)
is_control_run || cores=$(python3 -c 'import os, random; print(random.choice(list(os.sched_getaffinity(0))))')
taskset --cpu-list "$cores" "$binary" drill large-writes --rate 100 --scale 0.002 --memory 512MiB --data-parent "$directory" >"$directory/step.log" 2>&1 ||
	report_failure "$(get_last_line)"
report_success "the small requests succeeded"
