package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// epochSource gets a worker's epochs from the gateway's epoch fetcher.
type epochSource struct {
	env     actor.Env
	site    *siteView
	worker  actor.ID
	fetches fetchLog
	// earlyPrepares wait for an element of fetches.
	earlyPrepares earlyPrepareQueue
	sequence      uint64
	// lastClose is when the latest fetch for close records is or was due.
	lastClose    time.Duration
	lastActivity time.Duration
	used         kv.UsedEpoch
}

func (s *epochSource) recordActivity() { s.lastActivity = s.env.Now() }

// requestFreshEpoch asks for an epoch that is issued after this call. It returns
// the lowest sequence number of a FreshEpoch that qualifies.
func (s *epochSource) requestFreshEpoch() uint64 { return s.requestEpochAt(0) }

func (s *epochSource) requestEpochAt(notBefore time.Duration) uint64 {
	s.sequence++
	s.env.Send(s.site.self, &wire.FreshEpochRequest{
		Worker: uint32(s.worker), Sequence: s.sequence, NotBefore: int64(notBefore), UsedEpoch: uint64(s.used.Epoch), Timeline: s.used.Timeline,
	})
	return s.sequence
}

// maybeRequestEpoch fetches the epoch for the next close records.
func (s *epochSource) maybeRequestEpoch() {
	now, interval := s.env.Now(), timing.IdleCloseInterval
	if now-s.lastActivity < timing.WriteActivityTimeout {
		interval = timing.ActiveCloseInterval * time.Duration(s.site.intervalScale)
	} else if s.site.isQuiescent {
		interval = timing.QuiescentCloseInterval
	}
	// The workers of a node ask one tick ahead, so that they share one fetch and their log syncs.
	if due := (now + timing.TickInterval).Truncate(interval); s.site.GetMode().GetRole().IsPrimary() && due > s.lastClose {
		s.lastClose = due
		s.requestEpochAt(due)
	}
}
