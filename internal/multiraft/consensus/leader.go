package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Follower is a leader's record of another member.
type Follower struct {
	ID uint64
	tracker.Progress
}

// leadership is the zero value unless the node leads.
type leadership struct {
	// followers ascend by ID.
	followers []Follower
	// firstOwnIndex is the first entry of the leader's term.
	firstOwnIndex uint64
	// No entry above membershipIndex changes the membership.
	membershipIndex uint64
	// transferTickCount counts the ticks of the current transfer.
	transferTickCount int
}

func (n *Node) becomeLeader() {
	n.status.RaftState, n.status.Lead, n.election = raft.StateLeader, n.id, nil
	n.leadership = leadership{firstOwnIndex: n.log.lastIndex + 1, membershipIndex: n.log.lastIndex}
	n.updateFollowers(n.firstOwnIndex)
	n.proposeEntry(raftpb.EntryNormal, nil)
}

// updateFollowers follows the membership. A new follower is probed with the entry at nextIndex.
func (n *Node) updateFollowers(nextIndex uint64) {
	var followers []Follower
	for _, id := range slices.Sorted(slices.Values(slices.Concat(n.voters, n.learners))) {
		if id == n.id {
			continue
		}
		follower := n.findFollower(id)
		if follower == nil {
			follower = &Follower{id, tracker.Progress{Next: nextIndex, Inflights: tracker.NewInflights(n.limits.InflightCount, n.limits.InflightBytes)}}
		}
		follower.IsLearner = slices.Contains(n.learners, id)
		followers = append(followers, *follower)
	}
	n.followers = followers
}

// ListFollowers returns the other members by ascending ID, or none unless the node leads. The caller must not modify them.
func (n *Node) ListFollowers() []Follower { return n.followers }

func (n *Node) findFollower(id uint64) *Follower {
	for index := range n.followers {
		if n.followers[index].ID == id {
			return &n.followers[index]
		}
	}
	return nil
}

// Propose appends data, which must never change. It returns false unless the node leads and is not handing over.
func (n *Node) Propose(data []byte) bool { return n.proposeEntry(raftpb.EntryNormal, data) }

func (n *Node) proposeEntry(kind raftpb.EntryType, data []byte) bool {
	if !n.isLeader() || n.status.LeadTransferee != raft.None {
		return false
	}
	n.log.appendEntry(wal.Entry{Index: n.log.lastIndex + 1, Term: n.status.Term, Type: uint8(kind), Data: data})
	if len(n.followers) > 0 {
		block := &struct {
			entry wire.RaftEntry
			list  [1]*wire.RaftEntry
		}{entry: wire.RaftEntry{Term: n.status.Term, Type: uint32(kind), Data: data}}
		block.list[0] = &block.entry
		n.broadcastAppend(block.list[:], n.announcesCommits)
	}
	return true
}

func (n *Node) broadcastAppend(lastEntry []*wire.RaftEntry, mayBeEmpty bool) {
	for index := range n.followers {
		n.maybeSendAppend(&n.followers[index], lastEntry, mayBeEmpty)
	}
}

// maybeSendAppend reports whether it has sent follower its next entries or, if mayBeEmpty, an append without any.
// lastEntry is nil or the log's last entry, which the messages of all current followers then share.
func (n *Node) maybeSendAppend(follower *Follower, lastEntry []*wire.RaftEntry, mayBeEmpty bool) bool {
	// With a full window, only the response to an empty append can reveal that all others were lost.
	isEmpty := follower.Next > n.log.lastIndex || follower.State == tracker.StateReplicate && follower.Inflights.Full()
	if follower.IsPaused() || isEmpty && !mayBeEmpty {
		return false
	}
	previousTerm, isRetained := n.log.findTerm(follower.Next - 1)
	if !isRetained {
		return false
	}
	var entries []*wire.RaftEntry
	var byteCount int
	switch {
	case isEmpty:
	case follower.Next == n.log.lastIndex && lastEntry != nil:
		entries, byteCount = lastEntry, len(lastEntry[0].Data)
	default:
		if entries, byteCount = n.encodeEntries(follower.Next); len(entries) == 0 {
			return false
		}
	}
	request := n.newMessage(raftpb.MsgApp, follower.ID)
	request.Index, request.LogTerm, request.Commit, request.Entries = follower.Next-1, previousTerm, n.log.committed, entries
	n.messages = append(n.messages, request)
	follower.SentEntries(len(entries), uint64(byteCount))
	follower.SentCommit(n.log.committed)
	return true
}

// encodeEntries returns the entries from first on that fit into one message, or none if first is only on disk.
func (n *Node) encodeEntries(first uint64) (entries []*wire.RaftEntry, byteCount int) {
	stored, pending := n.log.listEntries(first)
	for _, run := range [...][]wal.Entry{stored, pending} {
		for _, entry := range run {
			if byteCount+len(entry.Data) > n.limits.MessageBytes && len(entries) > 0 {
				return entries, byteCount
			}
			entries, byteCount = append(entries, &wire.RaftEntry{Term: entry.Term, Type: uint32(entry.Type), Data: entry.Data}), byteCount+len(entry.Data)
		}
	}
	return entries, byteCount
}

// stepLeader handles a message of the current term.
func (n *Node) stepLeader(message *wire.Raft) {
	follower := n.findFollower(message.From)
	switch kind := raftpb.MessageType(message.Type); {
	case follower == nil:
	case kind == raftpb.MsgHeartbeatResp:
		follower.MsgAppFlowPaused = false
		if follower.Match < n.log.lastIndex || follower.State == tracker.StateProbe {
			n.maybeSendAppend(follower, nil, true)
		}
	case kind == raftpb.MsgAppResp && message.Reject:
		n.receiveRejection(follower, message)
	case kind == raftpb.MsgAppResp:
		n.receiveAcknowledgment(follower, message.Index)
	}
}

func (n *Node) receiveRejection(follower *Follower, rejection *wire.Raft) {
	// The follower's entries up to the hint have at most the term that it names, so none of a higher term can match.
	candidate := rejection.RejectHint
	if rejection.LogTerm > 0 {
		candidate, _ = n.log.findLastUpToTerm(candidate, rejection.LogTerm)
	}
	if follower.MaybeDecrTo(rejection.Index, candidate) {
		follower.stopStreaming()
		n.maybeSendAppend(follower, nil, true)
	}
}

func (f *Follower) stopStreaming() {
	if f.State == tracker.StateReplicate {
		f.BecomeProbe()
	}
}

func (n *Node) receiveAcknowledgment(follower *Follower, index uint64) {
	isProbed := follower.State == tracker.StateProbe
	if !follower.MaybeUpdate(index) && (!isProbed || index != follower.Match) {
		return
	}
	if isProbed {
		follower.BecomeReplicate()
	} else {
		follower.Inflights.FreeLE(index)
	}
	if n.maybeCommit() {
		n.broadcastAppend(nil, n.announcesCommits)
	} else if n.announcesCommits && follower.CanBumpCommit(n.log.committed) {
		n.maybeSendAppend(follower, nil, true)
	}
	for hasSent := true; hasSent; {
		hasSent = n.maybeSendAppend(follower, nil, false)
	}
	n.maybeFinishTransfer(follower)
}

// maybeCommit reports whether the commit index has risen.
func (n *Node) maybeCommit() bool {
	const usualVoterCount = 7
	matches := append(make([]uint64, 0, usualVoterCount), n.log.durable)
	for index := range n.followers {
		if follower := &n.followers[index]; !follower.IsLearner {
			matches = append(matches, follower.Match)
		}
	}
	slices.Sort(matches)
	index := matches[(len(matches)-1)/2]
	// A majority's entry of an earlier term can still be replaced.
	if index <= n.log.committed || index < n.firstOwnIndex || index > n.log.lastIndex {
		return false
	}
	n.log.committed = index
	return true
}

// Tick makes a leader send heartbeats, whose responses cause the retransmission of lost appends.
func (n *Node) Tick() {
	if n.transferTickCount++; n.transferTickCount >= n.limits.TransferTicks {
		n.status.LeadTransferee = raft.None
	}
	for index := range n.followers {
		follower := &n.followers[index]
		heartbeat := n.newMessage(raftpb.MsgHeartbeat, follower.ID)
		heartbeat.Commit = min(follower.Match, n.log.committed)
		n.messages = append(n.messages, heartbeat)
		follower.SentCommit(heartbeat.Commit)
	}
}

// ReportUnreachable makes a leader send the replica id one append at a time, until it acknowledges one.
func (n *Node) ReportUnreachable(id uint64) {
	if follower := n.findFollower(id); follower != nil {
		follower.stopStreaming()
	}
}

// TransferLeader makes a leader refuse proposals, and has the voter id campaign once it has every entry.
func (n *Node) TransferLeader(id uint64) {
	follower := n.findFollower(id)
	if follower == nil || follower.IsLearner || id == n.status.LeadTransferee {
		return
	}
	n.status.LeadTransferee, n.transferTickCount = id, 0
	if !n.maybeFinishTransfer(follower) {
		n.maybeSendAppend(follower, nil, n.announcesCommits)
	}
}

func (n *Node) maybeFinishTransfer(follower *Follower) bool {
	isReady := follower.ID == n.status.LeadTransferee && follower.Match == n.log.lastIndex
	if isReady {
		n.messages = append(n.messages, n.newMessage(raftpb.MsgTimeoutNow, follower.ID))
	}
	return isReady
}
