package shard

import "github.com/jinhai-freight/plimsoll/internal/base/wire"

// The replicas of a worker share a limit on their row diffs, and the rate of their refills.

func (s *replicaSet) tickCatchUp(r *replica) {
	if r.exports.source.Tick(); s.budgets.isDiskSpaceLow {
		r.exports.source.ReleaseForSpace()
	}
	c := r.imports.catchUp
	if c == nil {
		s.maybeStartCatchUp(r)
		return
	}
	if fetcher := c.getFetcher(); fetcher != nil {
		fetcher.Tick()
	}
	if c.refill != nil {
		s.paceRefills()
		r.imports.tickRefill(c, r.standby)
	}
}

func (s *replicaSet) maybeStartCatchUp(r *replica) {
	if !r.checkpoints.isRunning {
		r.imports.maybeStartCatchUp(r.leadership, s.countFetches)
	}
}

// reopenWithDiff replaces r by a replica on the base that install leaves, and lets another one fetch.
func (s *replicaSet) reopenWithDiff(r *replica, install func() error) {
	s.closeReplica(r, install, func() { s.openInBackground(r.shard) })
	for _, other := range s.running {
		s.maybeStartCatchUp(other)
	}
}

func (s *replicaSet) countFetches() (count int) {
	for _, r := range s.running {
		if c := r.imports.catchUp; c != nil && (c.refill == nil || c.refill.phase < refillStaged) {
			count++
		}
	}
	return count
}

// paceRefills gives the worker its shards' part of the site's refill_rate.
func (s *replicaSet) paceRefills() {
	pacing, shardCount := s.site.progress.RefillPacing, uint64(0)
	for _, r := range s.running {
		if r.imports.isFetchingReplacement() || r.standby != nil && r.standby.getRefillProgress(r.imports.catchUp) == wire.Refill_REFILL_FETCHING {
			shardCount++
		}
	}
	bytesPerSecond := pacing.GetBytesPerSecond() * max(shardCount, 1) / max(uint64(pacing.GetShardCount()), shardCount, 1)
	s.pacers.GetCrossSite().SetLimits(bytesPerSecond, pacing.GetStreamsDelayed())
}
