package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The next owner of a lock must not see its predecessor's write before that has committed. In a
// relayed read (C8), the leader computes the result at once and sends it to all voters beside the log
// entry. Each passes it to the client when it has synced that entry, so the copies of a majority prove the
// commit. That takes the acknowledgments' way back through the leader out of every hand-over.
// The leader's own response follows as usual. See journal/hot-rows.md.

const (
	maxRelayedBytes = 16 << 10
	// maxHeldRelayCount bounds the relays that one replica holds.
	maxHeldRelayCount = 256
)

// mayRelay reports whether the read of lock may be a relayed one. A request with several locks must
// end at its gateway first, where a wound would otherwise release them under the running transaction.
func mayRelay(lock *wire.Lock) bool {
	return lock.Relay != nil && !lock.HoldsLocks && lock.Read.FetchSequence != 0 && !lock.Read.ReadPendingWrites
}

// relayedReads holds a leader's finished reads until their pending writes have committed. The zero value is empty.
type relayedReads struct {
	// unproposed depend on records that may not be in the log yet.
	unproposed []*read
	// proposed ascend by entryIndex.
	proposed []relayedRead
}

type relayedRead struct {
	*read
	entryIndex uint64
}

// holdUntilCommitted takes a relayed read whose result has pending writes.
func (l *primaryLeader) holdUntilCommitted(rd *read) {
	rd.markSlow()
	l.relayed.unproposed, l.isEntryUrgent = append(l.relayed.unproposed, rd), l.entry.Len() > 0
	l.flushTask.schedule()
}

// advanceRelayedReads follows every proposal and every applied entry.
func (l *primaryLeader) advanceRelayedReads() {
	q, raft := &l.relayed, l.raft
	if len(q.unproposed)+len(q.proposed) == 0 || !l.isCurrent() {
		return
	}
	if l.entry.Len() == 0 {
		for _, rd := range q.unproposed {
			q.proposed = append(q.proposed, relayedRead{rd, raft.LastIndex()})
			rd.sendToVoters(raft.LastIndex())
		}
		q.unproposed = nil
	}
	for applied := raft.AppliedPosition().Index; len(q.proposed) > 0 && q.proposed[0].entryIndex <= applied; q.proposed = q.proposed[1:] {
		q.proposed[0].result.HasPendingWrites = false
		q.proposed[0].finish()
	}
}

func (rd *read) sendToVoters(entryIndex uint64) {
	result, raft := rd.result, rd.server.raft
	if rd.byteCount > maxRelayedBytes || result.UnconfirmedTimestamp != 0 || len(result.Values) < len(rd.request.Keys) || len(result.Values) > maxPipelinedKeyCount {
		return
	}
	point := &plimsollv1.ReadPoint{
		Timestamp: result.Timestamp, Timeline: wire.FindClientTimeline(rd.server.site.Timelines, rd.request.Timeline, kv.MaxTimestamp),
		Binding: &plimsollv1.LeaderBinding{Shard: result.Shard, LeaderToken: result.LeaderToken, PendingFetch: result.PendingFetch},

		LockPriority: rd.relayedLock.Priority,
	}
	voters := raft.AppliedPosition().Voters
	for _, voter := range voters {
		rd.leader.env.Send(kv.NodeOfReplica(voter), &wire.Relay{Shard: result.Shard, Client: rd.relayedLock.Relay.Client, Response: &plimsollv1.GetResponse{
			Values: result.Values, ReadPoint: point, LockPriority: rd.relayedLock.Priority, Voters: voters, Term: raft.Term(),
			Relay: &plimsollv1.RelayedCopy{Id: rd.relayedLock.Relay.Id, Voter: voter, Index: entryIndex},
		}})
	}
}

// relayQueue holds the relays that wait for a voter's log, in the order of their arrival. The zero value is empty.
type relayQueue []heldRelay

type heldRelay struct {
	*wire.Relay
	expiry time.Duration
}

func (q *relayQueue) add(relay *wire.Relay, now time.Duration) {
	if len(*q) < maxHeldRelayCount {
		*q = append(*q, heldRelay{relay, now + timing.AdvisoryLockTTL})
	}
}

// deliverRelays must run after each completed write of the log.
func (r *replica) deliverRelays() {
	r.relays = slices.DeleteFunc(r.relays, func(held heldRelay) bool {
		copied := held.Response.GetRelay()
		isProven := copied.GetVoter() == r.raft.ID() && r.raft.HasAcceptedEntry(held.Response.Term, copied.Index)
		if isProven {
			r.shared.config.DeliverRelay(held.Relay)
		}
		return isProven || r.env.Now() >= held.expiry
	})
}
