package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// The first shard that installs its refill ends the old cut, and the new one needs every other staged diff.
// A diff is therefore durable before it is reported, and its replica keeps it through restarts, elections
// and fences. The decision to install needs no record: a site without a cut installs whatever is staged.

var errRefillObsolete = errors.New("the shard no longer needs the staged rows")

// stageRefill is called once the fetch is complete. A stale shard has no cut to preserve.
func (i *importer) stageRefill(c *catchUp) {
	c.refill.rowsTimestamp, c.refill.outcomes = c.target.Timestamp(), shardstate.DecodeRefillOutcomes(c.target.Meta())
	if i.state.IsStale() && c.refill.replacement == nil {
		c.refill.phase = refillStaged
		return
	}
	description := wire.Marshal(&wire.StagedRefill{Timeline: c.refill.timeline, History: c.sourceHistory, WallTimes: c.wallTimes, Outcomes: c.refill.outcomes})
	var err error
	i.jobs.runInfallible(func() { err = c.target.Retain(description) }, func() {
		if err != nil {
			i.cancelCatchUp(err)
			return
		}
		c.refill.phase, c.refill.isRetained = refillStaged, true
	})
}

// resumeRefill adopts the diff that the base has retained, if there is one. It may run outside the loop.
func (i *importer) resumeRefill() error {
	target, description := i.store.ResumeImport()
	if target == nil {
		return nil
	}
	staged := &wire.StagedRefill{}
	if err := staged.UnmarshalVT(description); err != nil {
		return fmt.Errorf("decode the description of the staged refill: %w", err)
	}
	i.catchUp = &catchUp{target: target, wallTimes: staged.WallTimes, sourceHistory: staged.History, refill: &refill{
		timeline: staged.Timeline, rowsTimestamp: target.Timestamp(), outcomes: staged.Outcomes, phase: refillStaged, isRetained: true,
	}}
	return nil
}

// hasRetainedRefill accepts a nil catchUp.
func (c *catchUp) hasRetainedRefill() bool { return c != nil && c.refill != nil && c.refill.isRetained }

// isRetainedRefillUseful is false once the shard has passed the diff or needs another, or a later round has begun.
func (i *importer) isRetainedRefillUseful(refill *refill) bool {
	mode, progress, resolved := i.site.Mode, i.getProgress(), i.state.ResolvedTimestamp()
	_, needsPeerDiff := i.raft.Snapshot.GetSource()
	if !mode.Role.IsStandby() || mode.Timeline != refill.timeline || needsPeerDiff || i.raft.IsRemoved() {
		return false
	}
	if !i.site.mayHost(i.shard, i.site.self) && !slices.Contains(i.raft.AppliedPosition().Voters, i.raft.ID()) {
		// An evacuation has been cancelled. The returned replica releases the outage logs that would continue these rows.
		return false
	}
	if staleness := i.state.GetStaleness(); staleness != nil {
		// A refill record has left this timestamp. Once the cut is there, another replica has installed the rows.
		return staleness.LostTimeline == 0 && resolved <= refill.rowsTimestamp && progress.GetCut() < uint64(refill.rowsTimestamp)
	}
	return resolved < refill.rowsTimestamp && kv.Timestamp(progress.GetRefillTimestamp()) <= refill.rowsTimestamp
}

// tickRetainedRefill takes the replica's current leader, or nil.
func (i *importer) tickRetainedRefill(c *catchUp, l *standbyLeader) {
	refill, now := c.refill, i.env.Now()
	if i.site.GetMode() == nil || refill.phase == refillProposed && refill.leader.isCurrent() {
		return
	}
	refill.phase = refillStaged
	switch {
	case !i.isRetainedRefillUseful(refill):
		i.cancelCatchUp(errRefillObsolete)
	case l != nil:
		refill.takeoverTime = 0
		// A batch that is in flight may pass the diff.
		mayPropose := l.isCurrent() && l.receiver != nil && l.isInRole(wire.Role_ROLE_STANDBY) && l.mode.Timeline == refill.timeline &&
			(i.state.IsStale() || l.receiver.GetAccepted() < refill.rowsTimestamp)
		if mayPropose && l.mayInstallRefill(refill.rowsTimestamp) {
			refill.propose(l)
		}
	case !i.getProgress().GetRefillsStaged():
		refill.takeoverTime = 0
	case now >= refill.takeoverTime:
		// Only a leader installs rows from the primary, and the present one would need the primary for them.
		if refill.takeoverTime != 0 {
			i.raft.TakeLeadership()
		}
		refill.takeoverTime = now + timing.StagedRefillTakeoverDelay
	}
}
