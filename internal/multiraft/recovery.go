package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// This file connects a replica's recovery.Machine to the log, the network and the consensus.Node. It decides nothing.

func formatSuspectKey(group kv.ShardID) string { return fmt.Sprintf("raft/suspect/%d", group) }

// The values of a suspect mark. Any value makes the replica suspect.
const (
	uncheckedMark = 1
	// checkedMark means that CheckRestoredLog has passed.
	checkedMark = 2
)

// MarkSuspect returns the metadata that makes the replica of group distrust its disk until it has caught up.
func MarkSuspect(group kv.ShardID) wal.Metadata {
	return wal.Metadata{Key: formatSuspectKey(group), Value: []byte{uncheckedMark}}
}

// MarkRestored is MarkSuspect for every replica in log. The batch must be durable before the replicas open.
func MarkRestored(log wal.Log) wal.Batch {
	var batch wal.Batch
	for _, group := range log.GetGroups() {
		batch.Metadata = append(batch.Metadata, MarkSuspect(group.Group))
	}
	return batch
}

// HasSuspectReplica reports whether some replica in log distrusts its disk, and has not caught up yet.
func HasSuspectReplica(log wal.Log) bool {
	return slices.ContainsFunc(log.GetGroups(), func(group wal.GroupState) bool { return log.GetMetadata(formatSuspectKey(group.Group)) != nil })
}

// CheckRestoredLog returns an UnusableLogError if the log of group is on a restored disk and lacks applied, the
// position of its state machine's snapshot. The files were then copied at different times, and the snapshot is
// from another moment than the other groups of the disk. It must precede OpenReplica at startup.
func (h *Host) CheckRestoredLog(group kv.ShardID, applied *wire.LogPosition) error {
	state, _ := h.log.GetGroup(group)
	if !slices.Equal(h.log.GetMetadata(formatSuspectKey(group)), []byte{uncheckedMark}) {
		return nil
	}
	if applied.GetIndex() <= state.LastIndex {
		// The replica installs a row diff, and crashes before it resets its log. Its next start must not take that for a live copy, and give up its vote.
		h.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: formatSuspectKey(group), Value: []byte{checkedMark}}}}, nil)
		return nil
	}
	cause := fmt.Errorf("the log of group %d ends at index %d, before its tables at index %d: the data directory was copied while its node was running",
		group, state.LastIndex, applied.Index)
	return UnusableLogError{cause, slices.Equal(applied.Voters, []uint64{state.ReplicaID})}
}

// HasUncheckedRestore returns wire.Liveness.HasUncheckedRestore.
func (h *Host) HasUncheckedRestore() bool { return h.site.Liveness.HasUncheckedRestore }

func (s *replicaState) getView() recovery.View {
	var liveLeader uint64
	if s.hasLiveLeader() {
		liveLeader = s.status.Lead
	}
	return recovery.View{
		Site: &s.site.Site, Now: s.env.Now(), Group: s.group, ID: s.id, Term: s.Term(),
		Last: s.last, DiscardedEnd: s.discardedEnd, Log: s.log, LastDurableIndex: s.log.last, HasPendingWrites: len(s.writes) > 0,
		CommitIndex: s.loggedState.Commit, Applied: s.applied, HasAdvanced: s.applied.Index > s.initialLastIndex,
		Placement: s.members.placement, Formation: s.formation, PossibleHosts: s.possibleHosts,
		IsRaftLeader: s.isRaftLeader(), IsLeading: s.IsLeading(), LiveLeader: liveLeader,
	}
}

func (r *Replica) applyEffects(effects recovery.Effects) {
	if r.isQuiescent && !r.recovery.IsChecked() {
		r.site.requestSweep()
	}
	if r.MayAnswer() != r.couldAnswer {
		r.couldAnswer, r.shared.hasTermChange = r.MayAnswer(), true
	}
	if effects.ForgottenIndex != 0 {
		r.env.Logger().Warn("the log is older than what this replica acknowledged; it does not vote until it has caught up",
			"group", r.group, "last_index", r.last.Index, "acknowledged_index", effects.ForgottenIndex)
		r.disk.Append(wal.Batch{Metadata: []wal.Metadata{MarkSuspect(r.group)}}, nil)
	}
	if effects.Term != 0 {
		r.endDelegation()
		r.raft.AdoptTerm(effects.Term)
		r.refreshStatus()
	}
	if effects.ResumesVoter && IsUnresumed(r.disk, r.group) {
		r.disk.Append(wal.Batch{Metadata: []wal.Metadata{ClearUnresumed(r.group)}}, nil)
	}
	if effects.ClearsSuspicion {
		r.disk.Append(wal.Batch{Metadata: []wal.Metadata{{Key: formatSuspectKey(r.group)}}}, nil)
	}
	if effects.YieldsToMajority {
		r.env.Logger().Warn("most voters have committed entries that this replica lacks, so it is rebuilt", "group", r.group)
	}
	if effects.KeepsHistory {
		r.env.Logger().Error("most voters of this replica have committed entries that a leader may lack, so it keeps its data; "+
			"empty the disks of the history that is to be given up", "group", r.group, "voters", r.ListMembers().Voters)
	}
	for _, envelope := range effects.Messages {
		r.env.Send(envelope.To, envelope.Message)
	}
}

// MayAnswer reports whether the replica may vouch for its term.
func (s *replicaState) MayAnswer() bool { return s.recovery.MayAnswer() }

// IsSuspect reports whether the replica started on an initialized or restored disk, and has not caught up with all voters since.
func (s *replicaState) IsSuspect() bool { return s.recovery.IsSuspect() }

// ListAwaitedNodes is recovery.Machine.ListAwaitedNodes.
func (s *replicaState) ListAwaitedNodes() []kv.NodeID {
	return s.recovery.ListAwaitedNodes(new(s.getView()))
}

// IsSplit reports whether the group has a second majority, which has committed other entries.
func (s *replicaState) IsSplit() bool { return s.recovery.IsSplit(s.env.Now()) }

// MayHoldOtherHistory reports whether a leader that has removed the replica may lack entries that it has committed.
func (s *replicaState) MayHoldOtherHistory() bool { return s.recovery.MayHoldOtherHistory() }

// GetHistoryLease is recovery.Machine.GetHistoryLease.
func (s *replicaState) GetHistoryLease() (isValid bool, renewedAt time.Duration) {
	s.extendHistoryLease()
	return s.recovery.GetHistoryLease(s.env.Now())
}

// AbandonReplica makes the host report that group has no replica here, while a closed one awaits its deletion. Elections and quorum recovery would wait for its answer.
func (h *Host) AbandonReplica(group kv.ShardID) { h.abandoned[group] = true }

func (r *Replica) mayDiscard(leader kv.NodeID, position *wire.LogPosition) bool {
	isAllowed, effects := r.recovery.MayDiscard(new(r.getView()), leader, position)
	r.applyEffects(effects)
	return isAllowed
}

func (s *replicaState) answerLogQuery(query *wire.LogQuery) {
	report := s.recovery.BuildLogReport(new(s.getView()), query)
	if report.Nonce = query.Nonce; report.IsLeader {
		for _, follower := range s.raft.ListFollowers() {
			if follower.ID == query.From {
				report.AcknowledgedIndex = follower.Match
			}
		}
	}
	s.env.Send(kv.NodeOfReplica(query.From), report)
}

// ShouldRecoverQuorum polls whether this replica should recover its group's quorum. See recovery.Machine.PollQuorum.
func (r *Replica) ShouldRecoverQuorum(hasRemoteCopy bool) bool {
	view := r.getView()
	view.UpdateOrderScope()
	// A leader counts a node as live even if that node has lost its replica.
	if r.hasLiveLeader() && !r.isRaftLeader() || r.IsLeading() && r.members.hasSynchronizedMajority() {
		r.recovery.ResetSurvey()
		return false
	}
	shouldRecover, effects := r.recovery.PollQuorum(&view, hasRemoteCopy)
	r.applyEffects(effects)
	return shouldRecover
}

// AreLostVotersMajority follows a true ShouldRecoverQuorum. See recovery.Machine.AreLostVotersMajority.
func (r *Replica) AreLostVotersMajority() bool { return r.recovery.AreLostVotersMajority() }

// IsRecoveryOrdered reports whether an operator's order to recover quorums is in force.
func (h *Host) IsRecoveryOrdered() bool { return h.env.Now() < h.site.OrderExpiry }

// GetQuorumRecoveryTerm returns the term in which RecoverQuorum restarts the group.
func (s *replicaState) GetQuorumRecoveryTerm() uint64 {
	term, _ := s.recovery.PlanQuorumRecovery(new(s.getView()))
	return term
}

// RecoverQuorum makes closed, a replica for which ShouldRecoverQuorum or IsPendingFounder was true, the only voter
// of its group, and commits its whole log followed by firstEntry, which may be
// nil. WaitForWrites must have finished. done is called when it can be opened.
func (h *Host) RecoverQuorum(closed *Replica, firstEntry []byte, done func()) {
	h.site.ExcludeFromOrder(closed.group, h.env.Now())
	state, _ := h.log.GetGroup(closed.group)
	term, changes := closed.recovery.PlanQuorumRecovery(new(closed.getView()))
	var entries []wal.Entry
	appendEntry := func(kind raftpb.EntryType, data []byte) {
		entries = append(entries, wal.Entry{Index: state.LastIndex + 1 + uint64(len(entries)), Term: term, Type: uint8(kind), Data: data})
	}
	for _, change := range changes {
		data, err := proto.Marshal(change)
		if err != nil {
			h.env.Fail(err)
		}
		appendEntry(raftpb.EntryConfChange, data)
	}
	appendEntry(raftpb.EntryNormal, firstEntry)
	h.appendInOrder(wal.Batch{
		Updates:  []wal.Update{{Group: closed.group, Entries: entries, HardState: &wal.HardState{Term: term, Commit: entries[len(entries)-1].Index}}},
		Metadata: []wal.Metadata{ClearUnresumed(closed.group), {Key: formatSuspectKey(closed.group)}},
	}, done)
}
