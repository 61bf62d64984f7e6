package observer

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// With two observers and no external vote, a start needs both. Either may be alone in knowing of a later start, or of
// commits that the last process made after a snapshot. A clean stop excludes the second, and naming one observer the first:
// every later start needs that observer, so its approval shows that there was none.

// peerHealth is the last heartbeat of a local observer.
type peerHealth struct {
	heardAt time.Duration
	// isDraining means that the observer is stopping, or that its disk may not sync a registration.
	isDraining bool
}

// RecordCleanStop returns the metadata that names a tie-breaker for the next start, or nil.
// The host may log it only after the last write that the process can acknowledge.
func (g *Gate) RecordCleanStop() []wal.Metadata {
	if !g.IsOpen() || g.stamp == nil || !g.observers.canTie() || !g.state.Allows(version.V5) {
		return nil
	}
	var tieBreaker kv.NodeID
	var highestRank time.Duration
	for _, node := range g.observers.local {
		health := g.peerHealth[node]
		rank := health.heardAt
		if health.isDraining {
			rank -= timing.NodeSilenceTimeout
		}
		if health.heardAt != 0 && (tieBreaker == 0 || rank > highestRank) {
			tieBreaker, highestRank = node, rank
		}
	}
	if tieBreaker == 0 {
		return nil
	}
	record := g.record.CloneVT()
	record.TieBreaker = uint32(tieBreaker)
	return []wal.Metadata{{Key: recordKey, Value: wire.Marshal(record)}}
}
