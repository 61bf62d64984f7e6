package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// leadership is the zero value unless a replica leads. Then exactly one of primary and standby is set, and contains leader.
type leadership struct {
	leader  *leader
	primary *primaryLeader
	standby *standbyLeader
}

// SetLeading implements multiraft.StateMachine.
func (r *replica) SetLeading(leading bool) {
	if r.primary != nil {
		r.primary.transactions.keepUnappliedDecisions(&r.strayDecisions)
		r.primary.advisory.Close()
	}
	if r.leader != nil {
		r.leader.hasEnded = true
	}
	r.leadership, r.shared.areLeadersOutdated, r.shared.hasFollowerWork = leadership{}, true, true
	if !leading {
		return
	}
	r.rates = rateMeter{startTime: r.env.Now()}
	if r.state.Mode().Role.IsPrimary() {
		r.primary = newPrimaryLeader(r.localShard, r.shared, &r.reads)
		r.leader = &r.primary.leader
		r.primary.start()
		r.subscription.Resume(r.primary.receiveStreamAck, r.env.Now())
	} else {
		r.standby = newStandbyLeader(r.localShard, r.shared)
		r.leader = &r.standby.leader
		r.standby.maybeDiscardEvacuatedReplica()
		r.standby.maybeProposeMode()
	}
	r.shared.reporter.isDue, r.shared.reporter.nextAnnouncement = true, 0
}

func (r *replica) receiveAsLeader(from kv.NodeID, message wire.Message) {
	r.leader.requestCount++
	if request, isExport := message.(*wire.DivergedExport); isExport {
		r.leader.receiveDivergedExport(from, request)
	} else if r.primary != nil {
		r.primary.receive(from, message)
	} else {
		r.standby.receive(from, message, r.imports.catchUp)
	}
}

func (r *replica) tickAsLeader() {
	if r.primary != nil {
		r.primary.maybeEndShippingHold()
		r.primary.tick()
	} else {
		r.standby.tick(r.imports.catchUp)
	}
	// A handover that failed leaves records unproposed, and a deferral has a deadline.
	if r.leader.entry.Len() > 0 {
		r.flushTask.schedule()
	}
}

func (r *replica) flushAsLeader() {
	if r.primary != nil {
		r.primary.waiters.resumeReady()
	}
	switch {
	case !r.isProposalDue():
		if l := r.leader; l.hasUnproposedVotes && l.getVoteDeadline() > r.env.Now() {
			r.shared.timers.setTimer(&r.flushTask, l.getVoteDeadline())
		}
	case !r.raft.CanPropose():
	case !r.leader.proposeEntry(r.isEntryAwaited()):
		// The replica was removed from its group. Its votes are void.
		r.SetLeading(false)
	case r.primary != nil:
		r.primary.finishProposal()
	}
	if r.primary != nil {
		r.primary.advanceRelayedReads()
	}
}
