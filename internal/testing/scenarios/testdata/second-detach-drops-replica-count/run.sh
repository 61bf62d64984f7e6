#!/usr/bin/env bash
# The runbook's two-step detachment (read-only, then writable) must wait for 3 replicas, as a single step does.
# CONTROL=1 detaches in one step.
source "$(dirname "$0")/../lib/common.sh" || exit 2
source "$(dirname "$0")/../lib/detach.sh" || exit 2
run_step run_cli local up --shards 4 --memory 384MiB
run_step run_cli put order/1 accepted
run_step run_cli verify
run_step run_cli local kill east west
if is_control_run; then
	detach_site east --allow-unreported-loss
else
	detach_site east
	! is_detached_site_writable || report_setup_error "the first detachment is writable"
	wait_until run_detached_cli get order/1
	stop_detached_nodes
	first=$detached detached=$directory/second
	"$binary" --dir "$first" site detach east "$detached" --force --allow-unreported-loss || report_setup_error "the second detachment fails"
	start_detached_nodes 1 2 3
fi
poll_until 40 run_detached_cli put order/2 accepted || report_setup_error "no write succeeds"
run_detached_cli status
replica_count=$(run_detached_cli status --output json | jq '.sites[0].replica_count')
((replica_count == 3)) || report_failure "a commit was acknowledged with replica_count $replica_count, without --allow-fewer-replicas"
report_success "the first commit has 3 replicas"
