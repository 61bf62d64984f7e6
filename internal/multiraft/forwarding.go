package multiraft

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// A follower learns that an entry is committed one message before its leader does, if it is told of
// the leader's sync. It can then send the entry's votes to their coordinators (C9). The leader sends
// them too, so forwarding may fail at any step. See journal/forwarded-votes.md.

// ForwardVote has a follower send vote to coordinator once the entry that has just been proposed is committed.
func (s *Supervisor) ForwardVote(coordinator kv.NodeID, vote *wire.Vote) {
	if s.applied.Index < s.leader.membershipIndex {
		return
	}
	if forwarder := s.members.selectForwarder(coordinator); forwarder != 0 {
		s.forwarding.addVote(s.id, forwarder, s.last, coordinator, vote)
	}
}

// selectForwarder returns a current follower that is a majority together with the leader, or zero. One on the node of coordinator saves a further message.
func (m *memberSet) selectForwarder(coordinator kv.NodeID) (forwarder uint64) {
	for _, follower := range m.followers.synchronized {
		completesMajority := isMajority(m.applied.Voters, func(voter uint64) bool { return voter == m.self || voter == follower.id })
		if completesMajority && (forwarder == 0 || kv.NodeOfReplica(follower.id) == coordinator) {
			forwarder = follower.id
		}
	}
	return forwarder
}

// forwardingQueue holds a leader's requests until the write of their entries starts.
type forwardingQueue []*wire.ForwardVotes

func (q *forwardingQueue) addVote(leader, forwarder uint64, entry recovery.EntryID, coordinator kv.NodeID, vote *wire.Vote) {
	position := slices.IndexFunc(*q, func(request *wire.ForwardVotes) bool { return request.To == forwarder && request.Index == entry.Index })
	if position < 0 {
		position = len(*q)
		*q = append(*q, &wire.ForwardVotes{Shard: vote.Shard, From: leader, To: forwarder, Term: entry.Term, Index: entry.Index})
	}
	request := (*q)[position]
	request.Votes, request.Coordinators = append(request.Votes, vote), append(request.Coordinators, uint32(coordinator))
}

// moveRequests empties the queue. It appends to envelopes the requests whose entries are in a log that ends at last.
func (q *forwardingQueue) moveRequests(envelopes []actor.Envelope, last recovery.EntryID) []actor.Envelope {
	for _, request := range *q {
		if request.Term == last.Term && request.Index <= last.Index {
			envelopes = append(envelopes, actor.Envelope{To: kv.NodeOfReplica(request.To), Message: request})
		}
	}
	*q = slices.Delete(*q, 0, len(*q))
	return envelopes
}
