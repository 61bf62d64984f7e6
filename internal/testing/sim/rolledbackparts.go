package sim

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// hasRollbackRemovedParts is the failure model's case of a revert that no observer sees. Each part of t that is not live must
// be on a shard whose majority was rolled back to logs without that part, and the final timeline must continue those logs.
func (s *simulation) hasRollbackRemovedParts(t *transaction, live map[string]kv.Timestamp) bool {
	loss := s.faults.historyLoss
	if !loss.isEarlier(t) || !loss.isSecondHistoryKept() {
		return false
	}
	var commitTimestamp kv.Timestamp
	for _, key := range listMarkers(t) {
		commitTimestamp = max(commitTimestamp, live[key])
	}
	for _, key := range listMarkers(t) {
		version, isLive := live[key]
		// Only a commit up to commonEnd can have left a log for the tables.
		if isLive && version <= loss.commonEnd || !isLive && s.countRolledBackLogsWithout(t, []byte(key), commitTimestamp) <= safeReplicaCount/2 {
			return false
		}
	}
	s.counts["transaction that a hidden rollback has split"]++
	return true
}

func (loss *historyLoss) recordForgottenOutcome(id kv.TxnID, clock time.Duration) {
	loss.forgottenClocks[id] = cmp.Or(loss.forgottenClocks[id], clock)
}

// countRolledBackLogsWithout counts the rolled-back replicas of the shard of marker that cannot commit that part of t. Their logs lack its
// commit record. They may have its prepare only if the outcome is past its retention and garbage-collected, so that the lost record was its last copy.
func (s *simulation) countRolledBackLogsWithout(t *transaction, marker []byte, commitTimestamp kv.Timestamp) (logCount int) {
	loss, shard := s.faults.historyLoss, kv.ShardOfKey(marker, s.scenario.deployment.ShardCount)
	isForgotten := loss.forgottenClocks[t.id]-t.submitClock >= timing.OutcomeRetention
	var decision shardstate.EntryBuilder
	decision.AddDecision(t.id, commitTimestamp)
	commitRecord := s.unpackRecords(decision.Finish(nil))
	for _, log := range loss.rolledBackLogs {
		records, hasReplica := s.readRecords(log, shard, 0)
		if hasReplica && !bytes.Contains(records, commitRecord) && (isForgotten || !containsKey(records, marker)) {
			logCount++
		}
	}
	return logCount
}

// hasUncertainCopiedVote reports whether entry is of the copied timeline and claims no loss, and a node has started
// from a copied log that has the vote with marker above its commit index.
// The original history may have committed that vote after the copy, so P8 allows the entry beside the live marker.
func (s *simulation) hasUncertainCopiedVote(entry *pb.LostTransaction, marker []byte) bool {
	if !entry.OutcomeUnknown || entry.Complete || entry.Timeline != s.monitor.timelineOrder[0].getID() {
		return false
	}
	loss, shard := s.faults.historyLoss, kv.ShardOfKey(marker, s.scenario.deployment.ShardCount)
	return slices.ContainsFunc(slices.Concat(loss.copiedLogs, loss.rolledBackLogs), func(log *memlog.Log) bool {
		state, _ := log.GetGroup(shard)
		records, _ := s.readRecords(log, shard, state.HardState.Commit+1)
		return containsKey(records, marker)
	})
}

// containsKey matches the length of key too, because one marker can be a prefix of another.
func containsKey(records, key []byte) bool { return bytes.Contains(records, kv.AppendField(nil, key)) }

// readRecords returns the concatenated records that log has of shard, from firstIndex on.
func (s *simulation) readRecords(log *memlog.Log, shard kv.ShardID, firstIndex uint64) (records []byte, hasReplica bool) {
	state, hasReplica := log.GetGroup(shard)
	var entries []wal.Entry
	if firstIndex = max(firstIndex, state.FirstIndex); hasReplica && firstIndex <= state.LastIndex {
		var err error
		if entries, err = log.ReadEntries(shard, firstIndex, state.LastIndex, math.MaxInt); err != nil {
			s.fail("setup", "read the rolled-back log of shard %d: %v", shard, err)
		}
	}
	for _, entry := range entries {
		if raftpb.EntryType(entry.Type) == raftpb.EntryNormal && len(entry.Data) > 0 {
			records = append(records, s.unpackRecords(entry.Data)...)
		}
	}
	return records, hasReplica
}

// unpackRecords takes a shard's log entry, which is a format byte followed by plain or compressed records.
func (s *simulation) unpackRecords(entry []byte) []byte {
	if plain := new(shardstate.EntryBuilder).Finish(nil); entry[0] == plain[0] {
		return entry[1:]
	}
	records, err := new(wire.Scratch).Decompress(entry[1:])
	if err != nil {
		s.fail("setup", "unpack a log entry: %v", err)
	}
	return records
}
