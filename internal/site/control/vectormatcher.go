package control

import (
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Each change stream proves only its own shard's history. Let shard A receive its part of a transaction while shard B does not,
// and let the primary resume from an earlier memory snapshot. B then has a prefix of both histories, and receives the second one.
// The lowest received timestamp would pass the transaction, and split it. So the cut, a fork and the installation
// of refills stay at or below the timestamp of one digest vector that all shards match (H12).

const (
	// maxPositionCount covers the batches of 10 s by which one shard can be ahead of another's deliveries.
	maxPositionCount      = 1024
	maxPendingVectorCount = 128
)

// vectorMatcher finds the newest of the primary's digest vectors that a standby's shards all have.
type vectorMatcher struct {
	// positions is indexed by shard, and each list ascends by timestamp.
	positions [][]streamPosition
	// pending has the vectors that have arrived after the last matched one.
	pending []*wire.DigestVector
	// unmatchedShard has failed the last comparison, so the next one starts there.
	unmatchedShard   int
	matchedTimestamp kv.Timestamp
	matchedHash      uint64
	// matched is the vector with matchedHash, or nil.
	matched *wire.DigestVector
}

func newVectorMatcher(shardCount int) *vectorMatcher {
	return &vectorMatcher{positions: make([][]streamPosition, shardCount)}
}

func countPositionsBelow(positions []streamPosition, timestamp kv.Timestamp) int {
	return sort.Search(len(positions), func(index int) bool { return positions[index].timestamp >= timestamp })
}

// addPosition drops the shard's higher positions, which a rollback or a lost disk may have removed.
func (m *vectorMatcher) addPosition(shard kv.ShardID, added streamPosition) {
	kept := m.positions[shard]
	kept = kept[:countPositionsBelow(kept, added.timestamp)]
	obsoleteCount := max(countPositionsBelow(kept, m.matchedTimestamp), len(kept)+1-maxPositionCount)
	m.positions[shard] = append(kept[obsoleteCount:], added)
}

// addVector drops every second vector of a full queue. A slow shard reaches the oldest ones first.
func (m *vectorMatcher) addVector(vector *wire.DigestVector) {
	if len(m.pending) == maxPendingVectorCount {
		for index := range maxPendingVectorCount / 2 {
			m.pending[index] = m.pending[2*index]
		}
		m.pending = slices.Delete(m.pending, maxPendingVectorCount/2, maxPendingVectorCount)
	}
	m.pending = append(m.pending, vector)
}

func (m *vectorMatcher) matchVectors(table shardTable) {
	for index, vector := range slices.Backward(m.pending) {
		if m.isMatched(vector, table) {
			m.matchedTimestamp, m.matchedHash = max(m.matchedTimestamp, kv.Timestamp(vector.Timestamp)), vector.ComputeHash()
			m.matched, m.pending = vector, slices.Delete(m.pending, 0, index+1)
			return
		}
	}
}

func (m *vectorMatcher) isMatched(vector *wire.DigestVector, table shardTable) bool {
	for offset := range table {
		shard := (m.unmatchedShard + offset) % len(table)
		if !hasPosition(table[shard].ShardReport, m.positions[shard], streamPosition{kv.Timestamp(vector.Timestamp), vector.Digests[shard]}) {
			m.unmatchedShard = shard
			return false
		}
	}
	return true
}

// hasPosition reports whether a shard has expected.digest at or above expected.timestamp. The primary's shard has too,
// so both have the same commits up to the lower of the two positions.
func hasPosition(report *wire.ShardReport, positions []streamPosition, expected streamPosition) bool {
	if wire.AreDigestsEqual(report.GetRefillDigest(), expected.digest) && kv.Timestamp(report.RefillTimestamp) >= expected.timestamp {
		return true
	}
	return slices.ContainsFunc(positions[countPositionsBelow(positions, expected.timestamp):], func(position streamPosition) bool {
		isInLog := !report.GetBaseStale() && uint64(position.timestamp) <= report.GetResolvedTimestamp()
		return isInLog && wire.AreDigestsEqual(position.digest, expected.digest)
	})
}

func (l *leader) receiveDigestVector(vector *wire.DigestVector) {
	// Restored shards close the timestamps of lost commits anew. A cut above those would pass for their confirmation under the earlier timeline.
	isRestoreKnown := vector.Continuation == 0 || slices.Contains(l.state.ListClientTimelines(), vector.Continuation)
	if isStandby(l.state) && isRestoreKnown && vector.Timeline == l.state.Mode.Timeline && len(vector.Digests) == len(l.monitor.table) {
		l.monitor.matcher.addVector(vector)
		l.isStale = true
	}
}

// getProvenTimestamp returns how far a standby's shards are known to have one history.
func (m *shardMonitor) getProvenTimestamp() kv.Timestamp {
	return max(m.getReplicatedProof(), m.matcher.matchedTimestamp)
}

// getReplicatedProof returns the part of getProvenTimestamp that outlasts this leader.
func (m *shardMonitor) getReplicatedProof() kv.Timestamp {
	if !isStandby(m.state) {
		return kv.MaxTimestamp
	}
	return kv.Timestamp(max(m.group.machine.ProvenTimestamp, m.group.machine.Cut, m.progress.Cut))
}

// limitToProvenTimestamp lowers the aggregated timestamps from which a standby's cut and its fork are derived.
func (m *shardMonitor) limitToProvenTimestamp() {
	proven := limitToHold(m.state, m.getProvenTimestamp())
	m.logged.ResolvedTimestamp = min(m.logged.ResolvedTimestamp, proven)
	if m.shards.ResolvedTimestamp <= proven {
		return
	}
	m.shards.ResolvedTimestamp, m.shards.EarliestWallTime = proven, 0
	for index := range m.table {
		if entry := &m.table[index]; kv.Timestamp(entry.GetAppliedTimestamp()) <= proven {
			m.shards.EarliestWallTime = max(m.shards.EarliestWallTime, entry.GetAppliedEarliestWallTime())
		}
	}
}
