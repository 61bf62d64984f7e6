// Package consensus is the Raft state machine of one replica. It does no I/O and reads no clock.
//
// The etcd Raft library decides elections and membership changes (election.go). Log replication is implemented here,
// on the wire's messages and the log's entries, because the library allocates dozens of objects for each entry.
// A Node sends the same messages as a raft.RawNode with PreVote and AsyncStorageWrites, so a group may mix the two.
// The tests run both on random schedules. See journal/replication-core.md.
//
// Invariants:
//   - A response that promises a vote or an entry is part of a Write, and is sent only when that Write is durable.
//   - A leader counts itself toward a majority only for its durable entries, and commits only by an entry of its own term.
//   - A committed entry is never replaced.
package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Config describes a replica as its disk has it.
type Config struct {
	// Group is the shard field of all messages.
	Group uint32
	ID    uint64
	State wal.HardState
	// Applied has the last applied entry and the membership there. New does not retain it.
	Applied *wire.LogPosition
	// AnnouncesCommits makes a leader send an empty append whenever its commit index rises.
	// Otherwise followers learn that index from the next entry or heartbeat, which halves the messages.
	AnnouncesCommits bool
	Limits           *Limits
	// Logger's Panicf is called for a violated invariant, and must not return.
	Logger raft.Logger
}

// Limits has the settings that all nodes of a group share.
type Limits struct {
	// MessageBytes bounds the entry data of an append, unless it has only one entry.
	MessageBytes int
	// InflightCount and InflightBytes bound the appends that one follower has not acknowledged.
	InflightCount int
	InflightBytes uint64
	// TransferTicks is the number of ticks after which a leader abandons a transfer and accepts proposals again.
	TransferTicks int
}

// Status is a node's role in its term.
type Status struct {
	RaftState  raft.StateType
	Term, Vote uint64
	// Lead and LeadTransferee are replica IDs, or raft.None.
	Lead, LeadTransferee uint64
}

// Node is one replica's Raft state. Its methods only collect output: see HasOutput.
type Node struct {
	status Status
	log    entryLog
	id     uint64
	group  uint32

	announcesCommits bool
	// messages may be sent at once, and responses belong to the next Write.
	messages, responses []*wire.Raft
	// takenState is the state of the last Write.
	takenState wal.HardState

	leadership
	// voters and learners are sorted and immutable.
	voters, learners []uint64
	// election is nil unless the node is a candidate or a pre-candidate.
	election *raft.RawNode
	limits   *Limits
	logger   raft.Logger
}

// New returns a follower without a leader. storage must have every entry after config.Applied in memory.
func New(config Config, storage Storage) Node {
	return Node{
		status: Status{Term: config.State.Term, Vote: config.State.Vote}, log: newEntryLog(storage, config.State.Commit, config.Applied.Index),
		id: config.ID, group: config.Group, announcesCommits: config.AnnouncesCommits, takenState: config.State,
		voters: slices.Sorted(slices.Values(config.Applied.Voters)), learners: slices.Sorted(slices.Values(config.Applied.Learners)),
		limits: config.Limits, logger: config.Logger,
	}
}

// GetStatus returns the current role.
func (n *Node) GetStatus() Status { return n.status }

func (n *Node) isLeader() bool { return n.status.RaftState == raft.StateLeader }

func (n *Node) isMember(id uint64) bool {
	return slices.Contains(n.voters, id) || slices.Contains(n.learners, id)
}

// Step handles a peer's message, or a response of this node's own Write. It retains only the data of the entries.
func (n *Node) Step(message *wire.Raft) {
	kind := raftpb.MessageType(message.Type)
	if raft.IsResponseMsg(kind) && !n.isMember(message.From) {
		return
	}
	switch kind {
	case raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		n.stepElection(message)
		return
	default:
	}
	isFromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat
	if message.Term < n.status.Term {
		if isFromLeader {
			// The term of this response deposes the sender.
			n.responses = append(n.responses, n.newMessage(raftpb.MsgAppResp, message.From))
		}
		return
	}
	n.AdoptTerm(message.Term)
	switch {
	case n.isLeader():
		n.stepLeader(message)
	case isFromLeader:
		n.stepFollower(message)
	case kind == raftpb.MsgTimeoutNow && n.status.RaftState == raft.StateFollower && !n.log.hasUnappliedMembershipChange():
		n.stepElection(message)
	}
}

// AdoptTerm makes the node a follower without a leader or a vote, if term is above its own.
func (n *Node) AdoptTerm(term uint64) {
	if term > n.status.Term {
		n.becomeFollower(term, raft.None)
	}
}

func (n *Node) becomeFollower(term, vote uint64) {
	n.status, n.leadership, n.election = Status{RaftState: raft.StateFollower, Term: term, Vote: vote}, leadership{}, nil
}

func (n *Node) newMessage(kind raftpb.MessageType, to uint64) *wire.Raft {
	return &wire.Raft{Shard: n.group, Type: uint32(kind), From: n.id, To: to, Term: n.status.Term}
}
