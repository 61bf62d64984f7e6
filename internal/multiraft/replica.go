package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/consensus"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Flow control per follower.
const (
	maxMessageBytes  = 1 << 20
	maxInflightCount = 64
	maxInflightBytes = 4 << 20
)

var limits = consensus.Limits{MessageBytes: maxMessageBytes, InflightCount: maxInflightCount, InflightBytes: maxInflightBytes, TransferTicks: transferTimeoutTicks}

// UnusableLogError reports a log that is damaged, or does not contain the position of the state machine's snapshot.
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

// Replica is this node's member of one Raft group. It advances its consensus.Node, writes
// the log and applies it. Its parts make the decisions, and have no reference to it.
type Replica struct {
	replicaState
	Supervisor Supervisor
	Snapshot   SnapshotNeed

	shared    *resources
	machine   StateMachine
	postponed postponedApplies
	// tail is nil unless the replica has delegated the end of its log. It continues last.
	tail    *logTail
	isDirty bool
	// couldAnswer is MayAnswer as of the last event of the recovery.Machine.
	couldAnswer bool

	outbox       outbox
	election     elector
	joining      joiner
	confirmation confirmer
}

func newReplica(shared *resources, machine StateMachine, initial replicaState) *Replica {
	r := &Replica{replicaState: initial, shared: shared, machine: machine, postponed: postponedApplies{lastIndex: initial.applied.Index}}
	state := &r.replicaState
	r.Supervisor = Supervisor{replicaState: state, lastRebalance: &shared.lastRebalance, recheckIndex: r.applied.Index}
	r.Snapshot = SnapshotNeed{env: r.env, applied: r.applied}
	r.outbox, r.election = outbox{replicaState: state}, elector{replicaState: state}
	r.joining, r.confirmation = joiner{replicaState: state}, confirmer{replicaState: state}
	return r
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
	discardedEnd, err := loadDiscardedEnd(h.log, state)
	if err != nil {
		return nil, err
	}
	switch {
	case state.FirstIndex <= applied.Index+1:
		state = h.alignLog(state, applied)
	case !isSoleVoter && h.mayRestartAtSnapshot(state, discardedEnd):
		// A leader never lowers its record of a follower, so its term has to end.
		state.HardState = wal.HardState{Term: state.HardState.Term + 1}
		state = h.resetLog(state, applied)
	default:
		gap := fmt.Errorf("the log of group %d starts at index %d, after the snapshot at index %d", group, state.FirstIndex, applied.Index)
		return nil, UnusableLogError{gap, isSoleVoter}
	}
	cache, err := loadLogCache(h.log, state, applied)
	if err != nil {
		err = fmt.Errorf("read the log of group %d: %w", group, err)
		if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); isCorrupt {
			err = UnusableLogError{err, isSoleVoter}
		}
		return nil, err
	}
	r := newReplica(&h.resources, machine, replicaState{
		env: h.env, disk: h.log, site: &h.site, group: group, id: state.ReplicaID, log: cache,
		applied: applied.CloneVT(),
		last:    getLastEntry(state), discardedEnd: discardedEnd,
		loggedState: state.HardState, initialLastIndex: state.LastIndex,
	})
	r.raft = consensus.New(consensus.Config{
		Group: uint32(group), ID: r.id, State: state.HardState, Applied: applied,
		AnnouncesCommits: group == kv.ControlGroup, Limits: &limits, Logger: raftLogger{h.env, group},
	}, cache)
	r.status = r.raft.GetStatus()
	r.members = memberSet{self: r.id, site: &h.site, applied: r.applied}
	r.recovery = recovery.NewMachine(new(r.getView()), h.log.GetMetadata(formatSuspectKey(group)) != nil, h.env.Random)
	h.replicas, h.replicaCount = append(h.replicas, r), h.replicaCount+1
	h.byGroup[group], h.hasTermChange, r.couldAnswer = r, true, r.MayAnswer()
	delete(h.abandoned, group)
	h.site.requestSweep()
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
	return h.resetLog(state, applied)
}

// resetLog drops all entries, and returns the state of a log that starts after applied.
func (h *Host) resetLog(state wal.GroupState, applied *wire.LogPosition) wal.GroupState {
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

// Propose appends data to the log. It returns false if nothing was appended,
// because the replica is not leading or is handing over. True promises nothing.
func (r *Replica) Propose(data []byte) bool {
	r.shared.loads.addAllowance(loadBytesPerProposedByte * len(data))
	if r.log.missedIndex != 0 {
		r.log.window.recordProposal(len(data))
	}
	if !r.CanPropose() || !r.raft.Propose(data) {
		return false
	}
	r.last.Index++
	r.markDirty()
	return true
}

// ProposeDeferrable is Propose for an entry that no request waits for. All replicas may delay its write by wal.MaxDeferral.
func (r *Replica) ProposeDeferrable(data []byte) bool {
	isAppended := r.Propose(data)
	if isAppended {
		r.deferrable = r.last
	}
	return isAppended
}

func (r *Replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.shared.dirty = append(r.shared.dirty, r)
	}
}

// refreshStatus must follow every call that can change the term or the role.
func (r *Replica) refreshStatus() {
	r.markDirty()
	previous := r.status
	if r.status = r.raft.GetStatus(); r.status == previous {
		return
	}
	r.site.requestSweep()
	if r.Term() != previous.Term {
		r.shared.hasTermChange = true
		r.election.recordTermChange(previous)
	}
	if !r.isRaftLeader() && previous.LeadTransferee != raft.None && r.Supervisor.leader.isShedding {
		r.shared.shedCount++
	}
	if r.isRaftLeader() && previous.RaftState != raft.StateLeader {
		r.shared.electionCount++
		r.Supervisor.leader = leaderState{nextHeartbeat: r.env.Now() + timing.RaftHeartbeatInterval}
		r.members.startTerm()
		r.env.Logger().Debug("became leader", "group", r.group, "term", r.Term())
	}
}

// updateLeading tells the state machine whether it may lead. The node has no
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
		r.site.requestSweep()
		r.confirmation.rounds.abandon()
		r.machine.SetLeading(leading)
	}
}
