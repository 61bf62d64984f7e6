package recovery

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// historyLease keeps a replica from answering for a history that its group has lost (H11).
//
// A committed entry is final only while no majority is rolled back. That can have happened whenever the replica was
// down, paused or without a leader for timing.HistoryLeaseDuration. Neither a leader nor a term proves the opposite,
// so an expired lease is renewed only when most voters report that they have the replica's last committed entry.
// No lease is renewed while most voters are dead or late, because what arrives from them may precede their rollback.
type historyLease struct {
	// renewedAt is zero before the first renewal.
	renewedAt, expiry   time.Duration
	lastTick, nextQuery time.Duration
	// nonce is zero unless the voters are being polled. holders have reported the entry.
	nonce   uint64
	holders []uint64
	// pollStart is when nonce was first sent.
	pollStart time.Duration
}

func (l *historyLease) renew(now time.Duration) {
	l.renewedAt, l.expiry, l.nonce = now, now+timing.HistoryLeaseDuration, 0
}

// isPollExpired reports whether a report that arrives at v.Now may be older than a lease.
// A leader's poll expires only after a pause, so that peers with long message queues cannot keep the group from serving.
func (l *historyLease) isPollExpired(v *View) bool {
	return v.Now-l.lastTick >= timing.HistoryLeaseDuration || !v.IsRaftLeader && v.Now-l.pollStart >= timing.HistoryLeaseDuration
}

func (v *View) hasTimelyMajority() bool {
	absentCount := 0
	for _, voter := range v.Applied.Voters {
		if v.IsOnDeadNode(voter) || slices.Contains(v.Liveness.LatePeers, uint32(kv.NodeOfReplica(voter))) {
			absentCount++
		}
	}
	return absentCount == 0 || 2*absentCount < len(v.Applied.Voters)
}

// GetHistoryLease reports whether the group is known to have the replica's committed entries at now, and when that was last shown.
func (m *Machine) GetHistoryLease(now time.Duration) (isValid bool, renewedAt time.Duration) {
	return now < m.lease.expiry && !m.hasDiverged, m.lease.renewedAt
}

// TickHistoryLease renews the lease, or polls the voters once half of it has passed.
func (m *Machine) TickHistoryLease(v *View, hasLiveLeader bool) (effects Effects) {
	l := &m.lease
	if l.isPollExpired(v) {
		l.nonce = 0
	}
	l.lastTick = v.Now
	switch {
	case !v.hasTimelyMajority():
		l.nonce = 0
	case v.isSoleVoter(v.Applied) || hasLiveLeader && v.Now < l.expiry:
		l.renew(v.Now)
	case v.Now >= max(l.nextQuery, l.expiry-timing.HistoryLeaseDuration/2):
		if l.nonce == 0 {
			l.nonce, l.holders, l.pollStart = m.random()|1, []uint64{v.ID}, v.Now
		}
		l.nextQuery = v.Now + timing.LogQueryInterval
		effects.addMessage(v.newLogQuery(l.nonce), v.ListPeerNodes(v.Applied.Voters, false)...)
	}
	return effects
}

// ExtendHistoryLease stands for the calls of TickHistoryLease up to lastTick that the replica has omitted. Each of them must have renewed the lease.
func (m *Machine) ExtendHistoryLease(lastTick time.Duration) {
	if l := &m.lease; lastTick > l.lastTick {
		l.lastTick = lastTick
		l.renew(lastTick)
	}
}

func (l *historyLease) recordReport(v *View, from kv.NodeID, report *wire.LogReport) {
	if l.nonce == 0 || report.Nonce != l.nonce || !report.HasEntry || l.isPollExpired(v) {
		return
	}
	for _, voter := range v.Applied.Voters {
		if kv.NodeOfReplica(voter) == from && !slices.Contains(l.holders, voter) {
			l.holders = append(l.holders, voter)
		}
	}
	if v.isMajority(l.holders) {
		l.renew(v.Now)
	}
}
