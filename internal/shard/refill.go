package shard

import (
	"errors"

	"github.com/jinhai-freight/plimsoll/internal/rowdiff"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// refill is a standby leader's row diff from the primary, for a shard that the
// change stream cannot bring up to date. The diff is staged beside the base
// until every shard has one, so the old cut stays promotable meanwhile. The
// leader then appends a refill record and installs the diff at that position;
// its followers copy the result from it, so the rows cross the link once.
type refill struct {
	leader   *leader
	timeline uint64
	phase    refillPhase
	// resume, if not nil, continues saving lost rows at the next tick.
	resume func()
}

type refillPhase uint8

const (
	refillFetching refillPhase = iota
	refillStaged
	refillProposed
)

var errRefillAbandoned = errors.New("the replica no longer leads the standby shard, or needs no refill")

func (l *leader) needsRefill() bool {
	return l.receiver != nil && l.receiver.GetSource() != 0 && l.isInRole(wire.Role_ROLE_STANDBY) &&
		(l.receiver.IsTruncated() || l.replica.state.IsStale())
}

func (l *leader) getRefillProgress() wire.Refill {
	switch c := l.replica.catchUp; {
	case c != nil && c.refill != nil && c.refill.phase >= refillStaged:
		return wire.Refill_REFILL_STAGED
	case l.needsRefill():
		return wire.Refill_REFILL_FETCHING
	}
	return wire.Refill_REFILL_NONE
}

func (r *replica) isInstallingRefill() bool {
	return r.catchUp != nil && r.catchUp.refill != nil && r.catchUp.refill.phase == refillProposed
}

func (r *replica) startRefill() {
	l := r.leader
	c := &catchUp{refill: &refill{leader: l, timeline: l.mode.Timeline}}
	r.catchUp = c
	r.saveLostRows(c.refill, func() {
		if !l.isCurrent() {
			r.catchUp = nil
			return
		}
		r.startCatchUp(c, l.receiver.GetSource(), func(err error) {
			if err != nil {
				r.cancelCatchUp(err)
				return
			}
			c.refill.phase = refillStaged
		})
	})
}

func (r *replica) tickRefill(c *catchUp) {
	switch l := c.refill.leader; {
	case c.refill.resume != nil:
		resume := c.refill.resume
		c.refill.resume = nil
		resume()
	case c.refill.phase == refillFetching:
	case !l.isCurrent() || c.refill.phase == refillStaged && !l.needsRefill():
		r.cancelCatchUp(errRefillAbandoned)
	case c.refill.phase == refillStaged && (r.state.IsStale() || r.getProgress().GetRefillsStaged()):
		c.refill.phase = refillProposed
		l.appendRecords().AddRefill(c.target.Timestamp())
	}
}

// installRefill is called while the entry that made the base stale is applied.
func (r *replica) installRefill(c *catchUp) {
	isOwnRecord := c.refill.phase == refillProposed && c.refill.leader == r.leader &&
		r.state.Mode().Timeline == c.refill.timeline && r.state.Complete() == c.target.Timestamp()
	if !isOwnRecord {
		return
	}
	metadata := r.state.BuildRefillMetadata(r.raft.AppliedPosition())
	c.refill = nil
	// A replica cannot close itself from within Apply.
	r.worker.env.Post(func() { r.installDiff(metadata) })
}

// offerRefill serves the rows at the checkpoint, where the retained commits start.
func (r *replica) offerRefill(timeline uint64) (rowdiff.Offer, bool) {
	if !r.state.Mode().Role.IsPrimary() || !r.isOnTimeline(timeline) || r.state.Applied() < r.store.CheckpointTimestamp() {
		return rowdiff.Offer{}, false
	}
	snapshot, ok := r.store.Pin(r.store.CheckpointTimestamp())
	return rowdiff.Offer{Snapshot: snapshot, OnProgress: func() {}}, ok
}
