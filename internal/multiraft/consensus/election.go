package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// An election depends only on a node's term, vote, leader, last entry and membership. So the node starts an instance of
// the library from those whenever it needs one, and adopts the result. It keeps the instance while it is a candidate or
// a pre-candidate, which counts the votes. None of those inputs can change meanwhile without ending the candidacy.

// Campaign starts a pre-vote, unless the node leads, is no voter or has not applied a committed membership change.
func (n *Node) Campaign() {
	if !n.isLeader() && !n.log.hasUnappliedMembershipChange() {
		library := n.getLibrary()
		// Campaign returns no error for a local request.
		_ = library.Campaign()
		n.adoptElection(library)
	}
}

func (n *Node) stepElection(message *wire.Raft) {
	library := n.getLibrary()
	// The only error is for a response from a replica that is no member.
	_ = library.Step(&raftpb.Message{
		Type: new(raftpb.MessageType(message.Type)), From: new(message.From), To: new(message.To), Term: new(message.Term),
		LogTerm: new(message.LogTerm), Index: new(message.Index), Reject: new(message.Reject), Context: message.Context,
	})
	n.adoptElection(library)
}

// getLibrary returns the instance of the running election, or a new one. A leader votes as a follower does that has voted for itself.
func (n *Node) getLibrary() *raft.RawNode {
	if n.election != nil {
		return n.election
	}
	library, err := raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: &electionStorage{n.status.Term, n.status.Vote, n.log.lastIndex, n.log.lastTerm, n.voters, n.learners},
		// The instance gets no ticks and replicates nothing, but validates these.
		HeartbeatTick: 1, ElectionTick: 2, MaxInflightMsgs: 1, MaxSizePerMsg: math.MaxUint64,
		AsyncStorageWrites: true, PreVote: true, Logger: n.logger,
	})
	if err != nil {
		n.logger.Panicf("start the Raft library: %v", err)
	}
	if n.status.Lead != raft.None && !n.isLeader() {
		// A follower that knows a leader grants no vote in that term.
		_ = library.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(n.status.Lead), Term: new(n.status.Term)})
	}
	return library
}

// adoptElection takes the status of library, and its requests and responses for votes.
func (n *Node) adoptElection(library *raft.RawNode) {
	for _, message := range library.Ready().Messages {
		n.messages = n.appendElectionMessage(n.messages, message)
		for _, response := range message.Responses {
			n.responses = n.appendElectionMessage(n.responses, response)
		}
	}
	switch status := library.BasicStatus(); {
	case status.RaftState == raft.StateLeader:
		n.becomeLeader()
	case status.RaftState != raft.StateFollower:
		n.status, n.election = Status{RaftState: status.RaftState, Term: status.GetTerm(), Vote: status.GetVote()}, library
	case n.election != nil || status.GetTerm() != n.status.Term:
		n.becomeFollower(status.GetTerm(), status.GetVote())
	default:
		n.status.Vote = status.GetVote()
	}
}

func (n *Node) appendElectionMessage(messages []*wire.Raft, message *raftpb.Message) []*wire.Raft {
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		return append(messages, &wire.Raft{
			Shard: n.group, Type: uint32(message.GetType()), From: n.id, To: message.GetTo(), Term: message.GetTerm(),
			LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Reject: message.GetReject(), Context: message.Context,
		})
	default:
		return messages
	}
}

// ProposeMembershipChange is Propose for an encoded raftpb.ConfChange. While an earlier change may be unapplied, it appends an empty entry instead.
func (n *Node) ProposeMembershipChange(encoded []byte) bool {
	if n.membershipIndex > n.log.applied {
		return n.Propose(nil)
	}
	isAppended := n.proposeEntry(raftpb.EntryConfChange, encoded)
	if isAppended {
		n.membershipIndex = n.log.lastIndex
	}
	return isAppended
}

// ApplyMembershipChange applies a committed change, and returns the new membership. The slices are immutable.
func (n *Node) ApplyMembershipChange(change *raftpb.ConfChange) (voters, learners []uint64) {
	membership := n.getLibrary().ApplyConfChange(change)
	n.voters, n.learners = membership.Voters, membership.Learners
	switch {
	case !n.isLeader():
	case !slices.Contains(n.voters, n.id):
		n.becomeFollower(n.status.Term, n.status.Vote)
	default:
		// The probe of a new member has the last entry, so that the member is not sent further ones until it answers.
		n.updateFollowers(n.log.lastIndex)
		n.broadcastAppend(nil, n.maybeCommit() && n.announcesCommits)
		if !slices.Contains(n.voters, n.status.LeadTransferee) {
			n.status.LeadTransferee = raft.None
		}
	}
	return n.voters, n.learners
}

// electionStorage is a raft.Storage that has applied and compacted all entries.
type electionStorage struct {
	term, vote, lastIndex, lastTerm uint64
	voters, learners                []uint64
}

// InitialState implements raft.Storage.
func (s *electionStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: &s.term, Vote: &s.vote, Commit: &s.lastIndex}, &raftpb.ConfState{Voters: s.voters, Learners: s.learners, AutoLeave: new(false)}, nil
}

// Entries implements raft.Storage.
func (*electionStorage) Entries(_, _, _ uint64) ([]*raftpb.Entry, error) {
	return nil, raft.ErrCompacted
}

// Term implements raft.Storage.
func (s *electionStorage) Term(index uint64) (uint64, error) {
	if index != s.lastIndex {
		return 0, raft.ErrCompacted
	}
	return s.lastTerm, nil
}

// FirstIndex implements raft.Storage.
func (s *electionStorage) FirstIndex() (uint64, error) { return s.lastIndex + 1, nil }

// LastIndex implements raft.Storage.
func (s *electionStorage) LastIndex() (uint64, error) { return s.lastIndex, nil }

// Snapshot implements raft.Storage.
func (*electionStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
