package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// vectorIntervalPerShard limits the digest vectors to 250 kB/s for each control replica of the standby.
	vectorIntervalPerShard = 32 * time.Microsecond
	// maxUnmatchedVectorCount covers batches that are a minute late.
	maxUnmatchedVectorCount = 8192
)

// vectorSource builds a primary's digest vectors on one timeline, and learns which of them the standby has matched.
type vectorSource struct {
	timeline uint64
	// positions is indexed by shard.
	positions      []streamPosition
	hasNewPosition bool
	// unmatched has the vectors that were sent after the last matched one, oldest first.
	unmatched           []sentVector
	last                sentVector
	lastBuild, lastSend time.Duration
	// matchedTimestamp is how far the standby provably has this site's history.
	matchedTimestamp kv.Timestamp
}

type sentVector struct {
	timestamp kv.Timestamp
	hash      uint64
}

func newVectorSource(timeline uint64, shardCount int) *vectorSource {
	return &vectorSource{timeline: timeline, positions: make([]streamPosition, shardCount)}
}

// setPosition takes a higher position from any node, because it can arrive before the first report of a new leader.
func (s *vectorSource) setPosition(shard kv.ShardID, position streamPosition, isFromLeader bool) {
	if isFromLeader || position.timestamp > s.positions[shard].timestamp {
		s.positions[shard], s.hasNewPosition = position, true
	}
}

// takeDueVector returns the next vector to send, or nil. With mayRepeat, its timestamp need not have risen.
func (s *vectorSource) takeDueVector(now time.Duration, continuation uint64, mayRepeat bool) *wire.DigestVector {
	interval := max(timing.CrossSiteHeartbeatInterval, time.Duration(len(s.positions))*vectorIntervalPerShard)
	if !s.hasNewPosition || now-s.lastSend < interval || now-s.lastBuild < evaluationInterval {
		return nil
	}
	s.hasNewPosition, s.lastBuild = false, now
	lowest := kv.MaxTimestamp
	for _, position := range s.positions {
		lowest = min(lowest, position.timestamp)
	}
	isRepeatDue := mayRepeat && now-s.lastSend >= timing.MaxUpdateInterval
	if lowest == 0 || lowest <= s.last.timestamp && !isRepeatDue {
		return nil
	}
	vector := &wire.DigestVector{Timeline: s.timeline, Continuation: continuation, Timestamp: uint64(lowest), Digests: make([]uint64, len(s.positions))}
	for shard, position := range s.positions {
		vector.Digests[shard] = position.digest
	}
	if sent := (sentVector{lowest, vector.ComputeHash()}); sent != s.last {
		s.unmatched, s.last = append(s.unmatched[max(len(s.unmatched)+1-maxUnmatchedVectorCount, 0):], sent), sent
	}
	s.lastSend = now
	return vector
}

// recordMatch ignores the hash of a vector that this leader has not sent.
func (s *vectorSource) recordMatch(hash uint64) {
	if index := slices.IndexFunc(s.unmatched, func(sent sentVector) bool { return sent.hash == hash }); index >= 0 {
		s.matchedTimestamp, s.unmatched = max(s.matchedTimestamp, s.unmatched[index].timestamp), s.unmatched[index+1:]
	}
}

// maybeSendDigestVector needs every shard's leader, because the last position of a dead one can belong to another history.
func (l *leader) maybeSendDigestVector() {
	if !l.state.Mode.Role.IsPrimary() || len(l.monitor.shards.Leaderless) > 0 {
		return
	}
	now := l.env.Now()
	if vector := l.monitor.vectors.takeDueVector(now, l.state.FindLastRestore(), l.link.getSilence(now) < timing.LinkTimeout); vector != nil {
		for _, node := range l.state.Remote.GetControl().GetNodes() {
			l.env.Send(kv.NodeID(node), vector)
		}
	}
}

// limitToMatchedCuts keeps the standby's cuts in progress only as far as it has matched one of this leader's vectors. A primary that
// has resumed from a memory snapshot would otherwise take a cut of the lost history as the confirmation of its own commits.
func (m *shardMonitor) limitToMatchedCuts(progress *wire.SiteProgress) {
	m.vectors.recordMatch(m.link.heartbeat.GetMatchedVectorHash())
	// An earlier leader has had a match for the confirmed cut.
	limit := max(uint64(m.vectors.matchedTimestamp), m.progress.Cut)
	if progress.Cut = min(progress.Cut, limit); progress.VisibleCut > limit {
		progress.VisibleCut, progress.VisibleWallTime = 0, 0
	}
}
