package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/consensus"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// replicaState is what a Replica knows of its log and its group. The replica and its
// parts share it. Its methods neither advance the consensus.Node nor write to the log.
type replicaState struct {
	env  actor.Env
	disk wal.Log
	site *siteView

	group kv.ShardID
	id    uint64
	// status is that of raft as of the last call to refreshStatus.
	status   consensus.Status
	raft     consensus.Node
	recovery *recovery.Machine
	members  memberSet
	offer    offerState
	// formation and possibleHosts are as in recovery.View.
	formation     *wire.Formation
	possibleHosts []uint32

	log *logCache
	// applied is the position of the last applied entry. Its slices are immutable.
	applied *wire.LogPosition
	// last is the last entry, which may not be durable yet.
	last recovery.EntryID
	// deferrable is the last entry of ProposeDeferrable.
	deferrable recovery.EntryID
	// discardedEnd is as in recovery.View.
	discardedEnd recovery.EntryID
	// initialLastIndex is the end of the log when the replica was opened.
	initialLastIndex uint64
	// loggedMembershipIndex is the last membership change that was logged since then.
	loggedMembershipIndex uint64
	// loggedState is the last HardState handed to the log.
	loggedState wal.HardState
	writes      writeQueue

	// leadingIndex is the entry that must be applied before the state machine
	// may lead in leadingTerm. leadingTerm is zero if it may not lead.
	leadingIndex, leadingTerm uint64
	isLeading                 bool
	// lastLeaderContact is the time of the latest append or heartbeat.
	lastLeaderContact time.Duration
	isClosed          bool
	// isQuiescent is the result of mayQuiesce after the last tick.
	isQuiescent bool
}

// ID returns the replica's Raft ID.
func (s *replicaState) ID() uint64 { return s.id }

// Term returns the highest term that the replica has seen.
func (s *replicaState) Term() uint64 { return s.status.Term }

// Leader returns the node that the replica takes for the leader, or zero.
func (s *replicaState) Leader() kv.NodeID { return kv.NodeOfReplica(s.status.Lead) }

// IsLeading reports whether the state machine leads in the current term. It
// turns false as soon as a higher term is seen, before SetLeading(false).
func (s *replicaState) IsLeading() bool {
	return s.isLeading && s.isRaftLeader() && s.Term() == s.leadingTerm
}

func (s *replicaState) isRaftLeader() bool { return s.status.RaftState == raft.StateLeader }

// CanPropose reports whether the replica is leading and not handing over.
func (s *replicaState) CanPropose() bool {
	return s.IsLeading() && s.status.LeadTransferee == raft.None
}

// hasLiveLeader reports whether an election would only disrupt a working leader.
func (s *replicaState) hasLiveLeader() bool {
	if s.isRaftLeader() {
		return s.members.hasLiveQuorum()
	}
	return s.status.Lead != raft.None && !s.site.IsDead(s.Leader()) &&
		s.env.Now()-s.lastLeaderContact < timing.LeaderSilenceTimeout
}

// hasUsableLeader is hasLiveLeader, except for a leader that must be deposed.
func (s *replicaState) hasUsableLeader() bool {
	return s.hasLiveLeader() && !s.members.mustDepose(s.Leader())
}

// AppliedPosition returns the position of the last applied entry. During
// StateMachine.Apply, that is the entry being applied.
func (s *replicaState) AppliedPosition() *wire.LogPosition {
	return &wire.LogPosition{Index: s.applied.Index, Term: s.applied.Term, Voters: s.applied.Voters, Learners: s.applied.Learners, TermEnds: s.applied.TermEnds}
}

// UnappliedCount returns the number of log entries that are not applied yet.
func (s *replicaState) UnappliedCount() int { return int(s.last.Index - s.applied.Index) }

// AppliedIndex returns the index of AppliedPosition.
func (s *replicaState) AppliedIndex() uint64 { return s.applied.Index }

// LastIndex returns the index of the newest entry, which may not be durable yet.
func (s *replicaState) LastIndex() uint64 { return s.last.Index }

// SetPlacement sets the order in which nodes are preferred as the leader.
func (s *replicaState) SetPlacement(nodes []uint32) {
	s.members.placement = nodes
	s.site.requestSweep()
}

// MarkStateLost declares that the state machine cannot follow the log until the
// replica is opened again. It still votes, but never counts as synchronized, so
// it is not promoted and no other replica is removed in its favor.
func (s *replicaState) MarkStateLost() {
	s.members.lacksState = true
	s.site.requestSweep()
}

// recordWrite takes the state and the last entry from write.
func (s *replicaState) recordWrite(write *consensus.Write) {
	s.loggedState = write.State
	for _, entry := range write.Entries {
		s.last = recovery.EntryID{Term: entry.Term, Index: entry.Index}
		if isMembershipChange(entry) {
			s.loggedMembershipIndex = entry.Index
		}
	}
}

func isMembershipChange(entry wal.Entry) bool {
	return raftpb.EntryType(entry.Type) == raftpb.EntryConfChange
}
