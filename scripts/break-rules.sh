#!/usr/bin/env bash
# Shows that the simulator can fail: breaks one protocol rule at a time and prints
# the checks that caught it. The working tree is not modified.
#
# usage: scripts/break-rules.sh [NAME_PATTERN [SEED_COUNT]]
set -euo pipefail
cd "$(dirname "$0")/.."
name_pattern=${1:-.}
seed_count=${2:-3000}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
exit_status=0

# break_rule NAME FILE ORIGINAL REPLACEMENT [TEST]
break_rule() {
	[[ $1 =~ $name_pattern ]] || return 0
	local file=$PWD/internal/$2 source output
	source=$(<"$file")
	if [[ $source != *"$3"* ]]; then
		echo "$1: $2 no longer contains: $3" >&2
		exit_status=1
		return
	fi
	printf '%s\n' "${source/"$3"/"$4"}" >"$work_directory/broken.go"
	printf '{"Replace": {"%s": "%s"}}' "$file" "$work_directory/broken.go" >"$work_directory/overlay.json"
	go test -overlay "$work_directory/overlay.json" -vet off -c -o "$work_directory/sim.test" ./internal/sim
	if output=$("$work_directory/sim.test" -test.run "${5:-TestSeeds}" -seeds "$seed_count" -max-failures 1); then
		echo "$1: NOT CAUGHT in $seed_count seeds"
		exit_status=1
		return
	fi
	echo "$1: $(sed -nE 's/.* seed ([0-9]+): ([^:]*) at [0-9].*/\1 \2/p' <<<"$output" | sort -n | head -3 | sed 's/^/seed /' | paste -sd ';' -)"
}

break_rule "T1 join the fetch in flight" gateway/epoch.go \
	'f.requested = f.started + 1' 'f.requested = f.finished + 1'
break_rule "T1 trust the sequencer without a majority" gateway/epoch.go \
	'> len(leader.Voters)/2' '> 0'
break_rule "T1 a late prepare has an old epoch" gateway/coordinator.go \
	'prepare.StartTimestamp = uint64(epoch.Timestamp())' ''
break_rule "T2 reads do not raise max_ts" shard/read.go \
	'round, max(l.maxTimestamp, rd.at)' 'round, l.maxTimestamp'
break_rule "T2 decisions do not raise max_ts" shard/decide.go \
	'max(l.maxTimestamp, commitTimestamp)' 'l.maxTimestamp'
break_rule "T2 a new leader votes without a fresh epoch" shard/vote.go \
	'!ok || !l.hasFreshEpoch' '!ok'
break_rule "T2 reads do not confirm the leadership" shard/confirmation.go \
	'return q.round' 'return 0'
break_rule "T5 a bound read does not confirm the leadership" shard/confirmation.go \
	'return notice.round' 'return 0'
break_rule "T5 any leader accepts a bound read point" shard/leader.go \
	'token == 0 || token == l.token' 'true'
break_rule "C6 every bound read returns pending writes" shard/boundread.go \
	'!rd.request.ReadPendingWrites' 'false'
break_rule "C1 a timeout aborts" gateway/coordinator.go \
	'c.preparing.popExpired(now) {' 'c.preparing.popExpired(now) { c.decide(t, outcome{err: convertFailure(0, nil)}); continue'
break_rule "C1 a no vote is not replicated" shard/vote.go \
	'l.appendRecords().AddDecision(t.id, 0)' 'l.observe(t.id, l.replica.state.GetStatus(t.id)); l.env.Send(max(t.coordinator, 1), &wire.Vote{Shard: uint32(l.replica.shard), IdHigh: t.id.High, IdLow: t.id.Low, State: wire.TxnState_TXN_STATE_ABORTED, Failure: failure, Key: key})'
break_rule "C3 a refusal is not recorded" shardstate/state.go \
	's.outcomes.add(id, 0)' ''
break_rule "C3 a vote is sent before it is applied" shard/vote.go \
	'l.appendRecords().AddPrepare(' 'l.env.Send(t.coordinator, &wire.Vote{Shard: t.request.Shard, IdHigh: t.id.High, IdLow: t.id.Low, State: wire.TxnState_TXN_STATE_PREPARED, Timestamp: uint64(vote)}); l.appendRecords().AddPrepare('
break_rule "C4 a forgotten ID counts as new" shardstate/state.go \
	'id.Epoch().Timestamp() <= s.horizon' 'false'
break_rule "C4 the horizon passes the watermark" shard/closing.go \
	'max(kv.Timestamp(limit), 1)-1' 'kv.Timestamp(limit)|kv.MaxTimestamp'
break_rule "S1 a checkpoint passes the confirmed cut" shard/checkpoint.go \
	'kv.Timestamp(progress.GetCut())' 'kv.Timestamp(progress.GetWatermark())'
break_rule "S1 a read below the checkpoint succeeds" storage/read.go \
	'if at < s.checkpointTimestamp {' 'if at = max(at, s.checkpointTimestamp); false {'
break_rule "S1 a validation below the checkpoint succeeds" shard/evaluate.go \
	'start < store.CheckpointTimestamp()' 'false'
break_rule "S2 a checkpoint omits undecided prepares" shardstate/checkpoint.go \
	'state.Prepares = append(state.Prepares, prepare.body)' '_ = prepare'
break_rule "S2 a checkpoint omits outcomes" shardstate/checkpoint.go \
	'if len(journal) == 0 {' 'if true {'
break_rule "S2 replay repeats checkpointed mutations" storage/store.go \
	'if commit.Timestamp <= s.checkpointTimestamp {' 'if commit.Timestamp = max(commit.Timestamp, s.checkpointTimestamp+1); false {'
break_rule "P5 the resolved timestamp passes undecided prepares" shardstate/state.go \
	'resolved = min(resolved, s.prepareQueue[0].Timestamp-1)' ''
break_rule "P6 no lag check before an acknowledgment" gateway/admission.go \
	'return a.lag.isWithin(a.lag.limit, a.env.Now())' 'return true'
break_rule "P10 a restored disk is trusted" multiraft/startcheck.go \
	'func (r *Replica) startCheck() {' 'func (r *Replica) startCheck() { if r.check == nil && r.lastTerm >= 0 { defer func() { r.check.hasReports, r.check.isSuspect = true, false }() }'
break_rule "P8 rejoin --lost drops undecided prepares" failover/failover.go \
	'ExportsPrepares = len(state.DestroyedShards) > 0' 'ExportsPrepares = false' TestRejoinWithDestroyedShards
break_rule "P10 a leadership never returns" multiraft/shedding.go \
	'r.leader.followerLoads[replicaID] > max(maxReturnPercent, r.host.loadPercent)' 'true' TestOverloadedSites

exit "$exit_status"
