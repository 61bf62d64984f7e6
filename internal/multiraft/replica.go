package multiraft

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Flow control per follower.
const (
	maxMessageBytes  = 1 << 20
	maxInflightCount = 64
	maxInflightBytes = 4 << 20
)

// UnusableLogError reports a log that is damaged, or starts after the state machine's snapshot.
type UnusableLogError struct {
	error
	// IsSoleVoter holds as of that snapshot. The other nodes of the placement may then have no copy yet.
	IsSoleVoter bool
}

// StateMachine consumes a group's committed entries. Host.Flush and
// Host.CloseReplica call it; it may call the Replica but not Host.Flush.
type StateMachine interface {
	// Apply is called once per committed proposal, in log order. data is immutable.
	Apply(index uint64, data []byte)
	// SetLeading(true) is called when the replica is the leader and has applied
	// its entire log. After SetLeading(false), a proposal that was not applied
	// may still commit.
	SetLeading(leading bool)
}

// Replica is this node's member of one Raft group. It drives the Raft library and does
// the I/O. Its parts make the decisions, and have no reference to it.
type Replica struct {
	host    *Host
	group   kv.ShardID
	id      uint64
	machine StateMachine
	raft    *raft.RawNode
	log     *logCache

	// status is the library's state as of the last call to refreshStatus.
	status raft.BasicStatus
	// applied is the position of the last applied entry. Its slices are immutable.
	applied *wire.LogPosition
	// last is the last entry, which may not be durable yet.
	last recovery.EntryID
	// recheckIndex is at or above the last entry for which RecheckFollowers was called.
	recheckIndex uint64
	// initialLastIndex is the end of the log when the replica was opened.
	initialLastIndex uint64
	// loggedState is the last HardState handed to the log.
	loggedState wal.HardState
	writes      writeQueue
	postponed   postponedApplies
	// tail is nil unless the replica has delegated the end of its log. It continues last.
	tail *logTail
	// loggedMembershipIndex is the last membership change that was logged since the replica was opened.
	loggedMembershipIndex uint64

	// leadingIndex is the entry that must be applied before the state machine
	// may lead in leadingTerm. leadingTerm is zero if it may not lead.
	leadingIndex, leadingTerm uint64
	isLeading                 bool

	// lastLeaderContact is the time of the latest append or heartbeat.
	lastLeaderContact time.Duration

	recovery        *recovery.Machine
	members         memberSet
	election        electionTimer
	deferredPreVote deferredPreVote
	leader          leaderState
	offer           offerState
	joining         joiningState
	confirmation    confirmationRounds
	holds           logHolds
	truncation      truncationNotice
	forwarding      forwardingQueue

	// mustSendProbes is set when the library may have produced an empty append
	// for a reason other than announcing the commit index.
	mustSendProbes bool
	isDirty        bool
	isClosed       bool
}

// OpenReplica starts the replica that the log holds for group. applied is the
// position of machine's snapshot, or nil if it has none. The next Flush replays
// the committed entries after it. OpenReplica reads those entries from disk.
func (h *Host) OpenReplica(group kv.ShardID, applied *wire.LogPosition, machine StateMachine) (*Replica, error) {
	state, ok := h.log.GetGroup(group)
	if !ok {
		return nil, fmt.Errorf("the log has no replica of group %d", group)
	}
	if applied == nil {
		var err error
		if applied, err = loadInitialPosition(h.log, group); err != nil {
			return nil, err
		}
	}
	isSoleVoter := slices.Equal(applied.Voters, []uint64{state.ReplicaID})
	if state.FirstIndex > applied.Index+1 {
		gap := fmt.Errorf("the log of group %d starts at index %d, after the snapshot at index %d", group, state.FirstIndex, applied.Index)
		return nil, UnusableLogError{gap, isSoleVoter}
	}
	state = h.alignLog(state, applied)
	cache, err := loadLogCache(h.log, state, applied)
	if err != nil {
		err = fmt.Errorf("read the log of group %d: %w", group, err)
		if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); isCorrupt {
			err = UnusableLogError{err, isSoleVoter}
		}
		return nil, err
	}
	r := &Replica{
		host: h, group: group, id: state.ReplicaID, machine: machine, log: cache,
		applied:     applied.CloneVT(),
		last:        recovery.EntryID{Term: findTerm(state.Terms, state.LastIndex), Index: state.LastIndex},
		loggedState: state.HardState, recheckIndex: applied.Index, initialLastIndex: state.LastIndex,
	}
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		HeartbeatTick:             1,
		ElectionTick:              transferTimeoutTicks,
		Storage:                   cache,
		Applied:                   applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{h.env, group},
	})
	if err != nil {
		return nil, fmt.Errorf("start group %d: %w", group, err)
	}
	r.status = r.raft.BasicStatus()
	r.members = memberSet{self: r.id, site: &h.site, applied: r.applied}
	r.recovery = recovery.NewMachine(new(r.getView()), h.log.GetMetadata(formatSuspectKey(group)) != nil, h.env.Random)
	h.replicas = append(h.replicas, r)
	h.byGroup[group] = r
	r.markDirty()
	return r, nil
}

// alignLog returns state adjusted to continue from the snapshot at applied. The
// commit index is logged lazily, and an installed snapshot replaces the log.
func (h *Host) alignLog(state wal.GroupState, applied *wire.LogPosition) wal.GroupState {
	if state.HardState.Term < applied.Term {
		state.HardState = wal.HardState{Term: applied.Term}
	}
	if applied.Index <= state.LastIndex && findTerm(state.Terms, applied.Index) == applied.Term {
		state.HardState.Commit = max(state.HardState.Commit, applied.Index)
		return state
	}
	state.FirstIndex, state.LastIndex = applied.Index+1, applied.Index
	state.Terms = []wal.TermStart{{Index: applied.Index, Term: applied.Term}}
	state.HardState.Commit = applied.Index
	hardState := state.HardState
	h.log.Append(wal.Batch{Updates: []wal.Update{{
		Group:     state.Group,
		Reset:     &wal.Reset{ReplicaID: state.ReplicaID, Index: applied.Index, Term: applied.Term},
		HardState: &hardState,
	}}}, nil)
	return state
}

// ID returns the replica's Raft ID.
func (r *Replica) ID() uint64 { return r.id }

// Term returns the highest term that the replica has seen.
func (r *Replica) Term() uint64 { return r.status.GetTerm() }

// Leader returns the node that the replica takes for the leader, or zero.
func (r *Replica) Leader() kv.NodeID { return kv.NodeOfReplica(r.status.Lead) }

// IsLeading reports whether the state machine leads in the current term. It
// turns false as soon as a higher term is seen, before SetLeading(false).
func (r *Replica) IsLeading() bool {
	return r.isLeading && r.isRaftLeader() && r.Term() == r.leadingTerm
}

func (r *Replica) isRaftLeader() bool { return r.status.RaftState == raft.StateLeader }

// AppliedPosition returns the position of the last applied entry. During
// StateMachine.Apply, that is the entry being applied.
func (r *Replica) AppliedPosition() *wire.LogPosition {
	return &wire.LogPosition{Index: r.applied.Index, Term: r.applied.Term, Voters: r.applied.Voters, Learners: r.applied.Learners, TermEnds: r.applied.TermEnds}
}

// UnappliedCount returns the number of log entries that are not applied yet.
func (r *Replica) UnappliedCount() int { return int(r.last.Index - r.applied.Index) }

// SetPlacement sets the order in which nodes are preferred as the leader.
func (r *Replica) SetPlacement(nodes []uint32) { r.members.placement = nodes }

// Propose appends data to the log. It returns false if nothing was appended,
// because the replica is not leading or is handing over. True promises nothing.
func (r *Replica) Propose(data []byte) bool {
	r.host.loads.addAllowance(loadBytesPerProposedByte * len(data))
	if !r.CanPropose() || r.raft.Propose(data) != nil {
		return false
	}
	r.last.Index++
	r.markDirty()
	return true
}

// CanPropose reports whether the replica is leading and not handing over.
func (r *Replica) CanPropose() bool { return r.IsLeading() && r.status.LeadTransferee == raft.None }

func (r *Replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.host.dirty = append(r.host.dirty, r)
	}
}

// refreshStatus must follow every call that can change the term or the role.
func (r *Replica) refreshStatus() {
	previous := r.status
	r.status = r.raft.BasicStatus()
	if r.Term() != previous.GetTerm() {
		r.recordTermChange(previous.RaftState)
	}
	if !r.isRaftLeader() && previous.LeadTransferee != raft.None && r.leader.isShedding {
		r.host.shedCount++
	}
	if r.isRaftLeader() && previous.RaftState != raft.StateLeader {
		r.host.electionCount++
		r.leader = leaderState{nextHeartbeat: r.host.env.Now() + timing.RaftHeartbeatInterval}
		r.members.startTerm()
		r.host.env.Logger().Debug("became leader", "group", r.group, "term", r.Term())
	}
	r.markDirty()
}

// updateLeading tells the state machine whether it may lead. The library has no
// entries that processReady has not seen, so last is exact.
func (r *Replica) updateLeading() {
	if !r.isRaftLeader() || !r.members.hasLiveQuorum() {
		r.leadingTerm = 0
		r.setLeading(false)
		return
	}
	if r.leadingTerm != r.Term() {
		r.leadingTerm, r.leadingIndex = r.Term(), r.last.Index
		r.setLeading(false)
	}
	r.setLeading(r.applied.Index >= r.leadingIndex)
}

func (r *Replica) setLeading(leading bool) {
	if r.isLeading != leading {
		r.isLeading = leading
		r.confirmation.abandon()
		r.machine.SetLeading(leading)
	}
}
