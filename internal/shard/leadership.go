package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// SetLeading implements multiraft.StateMachine.
func (r *replica) SetLeading(leading bool) {
	if r.primary != nil {
		r.primary.keepUnappliedDecisions()
	}
	r.leader, r.primary, r.standby = nil, nil, nil
	if !leading {
		return
	}
	if r.state.Mode().Role.IsPrimary() {
		r.primary = newPrimaryLeader(r)
		r.leader = &r.primary.leader
		r.primary.start()
	} else {
		r.standby = newStandbyLeader(r)
		r.leader = &r.standby.leader
		r.standby.maybeProposeMode()
	}
	r.worker.reporting.isDue, r.worker.reporting.nextAnnouncement = true, 0
}

func (r *replica) receiveAsLeader(from kv.NodeID, message wire.Message) {
	r.leader.requestCount++
	if r.primary != nil {
		r.primary.receive(from, message)
	} else {
		r.standby.receive(from, message)
	}
}

func (r *replica) tickAsLeader() {
	if r.primary != nil {
		r.primary.tick()
	} else {
		r.standby.tick()
	}
	// A handover that failed leaves records unproposed.
	if r.leader.entry.Len() > 0 {
		r.markDirty()
	}
}
