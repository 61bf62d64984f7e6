package recovery

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// rollbackClaim is a leader's claim that this replica has acknowledged an entry which it lacks.
//
// The disk is then suspect, and must catch up with that leader, unless a rolled-back majority has
// committed another history since. Only the leader's report tells the two apart, and the
// replica neither votes nor answers until it has that report.
type rollbackClaim struct {
	leader       uint64
	acknowledged EntryID
	// committed is the replica's last committed entry at the first query with nonce.
	committed EntryID
	nonce     uint64
	nextQuery time.Duration
}

func (m *Machine) recordClaim(v *View, leader uint64, acknowledged EntryID, effects *Effects) {
	m.claim = &rollbackClaim{leader: leader, acknowledged: acknowledged, committed: v.getLastCommitted(), nonce: m.random()}
	m.maybeQueryClaimant(v, effects)
}

func (m *Machine) maybeQueryClaimant(v *View, effects *Effects) {
	if claim := m.claim; claim != nil && v.Now >= claim.nextQuery {
		claim.nextQuery = v.Now + timing.LogQueryInterval
		effects.addMessage(v.newLogQuery(claim.nonce), kv.NodeOfReplica(claim.leader))
	}
}

func (m *Machine) recordClaimantReport(v *View, report *wire.LogReport, effects *Effects) {
	claim := m.claim
	// A pending write may hide the last committed entry.
	if claim == nil || report.Nonce != claim.nonce || v.HasPendingWrites {
		return
	}
	if claim.committed != v.getLastCommitted() {
		// The leader has judged an entry that may precede the divergence.
		m.recordClaim(v, claim.leader, claim.acknowledged, effects)
		return
	}
	m.claim = nil
	if report.From == claim.leader && !v.isDivergentFrom(report) {
		m.suspectDisk(v, claim.acknowledged, effects)
	} else if v.Term <= claim.acknowledged.Term {
		// A leader never lowers its record of a follower, so its term has to end.
		effects.Term = claim.acknowledged.Term + 1
	}
}
