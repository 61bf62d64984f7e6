// Package recovery keeps a Raft replica safe where Raft's assumptions about disks fail.
//
//   - The startup check (startupcheck.go) keeps a replica whose disk was rolled back
//     from breaking the promises that it has forgotten.
//   - Quorum recovery (quorum.go) restarts a group that has lost its majority from its
//     best survivor, in a term that the other site grants (termgrant.go).
//   - Divergence detection (divergence.go) finds the replicas that have committed
//     entries which their group has lost since, even in compacted logs (termhistory.go).
//     The history of most voters is kept (conflict.go, rollbackclaim.go, discard.go).
//
// Machine is a pure state machine: it does no I/O, reads no clock and never calls the
// consensus.Node. Each method takes a View of the replica and an event, and returns
// Effects. The scripts in testdata show each rule.
package recovery

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Machine is the recovery state of one open replica.
type Machine struct {
	random func() uint64
	// check is nil once the log is known to be current.
	check *startupCheck
	// acknowledged has the term and commit index of the latest heartbeat. That
	// term's leader counts the entries up to the index as acknowledged.
	acknowledged EntryID
	// claim is nil unless the replica awaits a leader's report.
	claim       *rollbackClaim
	survey      survey
	conflict    logConflict
	hasDiverged bool
	discard     discardPoll
	lease       historyLease
	// mayHoldOtherHistory means that MayDiscard has seen a position without the last committed entry.
	mayHoldOtherHistory bool
	// hasKeptHistory means that Effects.KeepsHistory has been returned.
	hasKeptHistory bool
	splitExpiry    time.Duration
}

// Effects is what the replica must do after an event, in the order of the fields.
type Effects struct {
	// ForgottenIndex, unless it is zero, is an entry that the replica has acknowledged and lost.
	// The disk must be marked as suspect.
	ForgottenIndex uint64
	// Term, unless it is zero, must become the replica's term, without a leader or a vote.
	Term uint64
	// ResumesVoter means that a suspect replica has passed its startup check as a voter, so it may now be part of a quorum.
	ResumesVoter bool
	// ClearsSuspicion removes the disk's mark.
	ClearsSuspicion bool
	// YieldsToMajority means that HasDiverged has become true, because most voters have another log.
	YieldsToMajority bool
	// KeepsHistory means that the replica has begun to refuse a leader, because most of its voters have entries that the leader may lack.
	KeepsHistory bool
	Messages     []Envelope
}

// Envelope is a message with its recipient.
type Envelope struct {
	To      kv.NodeID
	Message wire.Message
}

func (e *Effects) addMessage(message wire.Message, recipients ...kv.NodeID) {
	for _, node := range recipients {
		e.Messages = append(e.Messages, Envelope{node, message})
	}
}

// NewMachine starts the startup check. isSuspect is the disk's mark, and random supplies nonces and term skips.
func NewMachine(v *View, isSuspect bool, random func() uint64) *Machine {
	return &Machine{random: random, check: newStartupCheck(v, random(), isSuspect)}
}

// MayAnswer reports whether the replica may vouch for its term.
func (m *Machine) MayAnswer() bool { return m.claim == nil && (m.check == nil || m.check.hasReports) }

// IsChecked reports whether the log is known to be current, so that Tick has nothing to do.
func (m *Machine) IsChecked() bool { return m.claim == nil && m.check == nil }

// IsSuspect reports whether the disk is marked as suspect and the replica has not caught up since.
func (m *Machine) IsSuspect() bool { return m.check != nil && m.check.isSuspect }

// MayCampaign reports whether the replica may be a candidate in term.
func (m *Machine) MayCampaign(v *View, term uint64) bool { return m.mayVoteFor(v, term, v.Last) }

func (m *Machine) mayVoteFor(v *View, term uint64, last EntryID) bool {
	if last.IsBefore(v.DiscardedEnd) {
		return false
	}
	if m.check != nil && m.check.isInReinitializedMajority(v) {
		return false
	}
	return m.MayAnswer() && (m.check == nil || term > m.check.term && m.check.isCurrent(v, last))
}

// FilterIncoming reports whether the consensus.Node may see message. It may clear the commit index of a heartbeat.
func (m *Machine) FilterIncoming(v *View, message *wire.Raft) (isAdmitted bool, effects Effects) {
	if m.refuseSecondLeader(v, message, &effects) {
		return false, effects
	}
	switch kind := raftpb.MessageType(message.Type); kind {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		// A pre-vote for a term that is not new binds nobody. Either answer
		// brings the candidate to the current term.
		isStalePreVote := kind == raftpb.MsgPreVote && message.Term <= v.Term
		return m.mayVoteFor(v, message.Term, EntryID{message.LogTerm, message.Index}) || m.MayAnswer() && isStalePreVote, effects
	case raftpb.MsgTimeoutNow:
		return m.MayCampaign(v, message.Term+1), effects
	case raftpb.MsgHeartbeat:
		m.inspectHeartbeat(v, message, &effects)
	case raftpb.MsgApp:
		if m.MayAnswer() && m.contradictsAcknowledgment(v, message) {
			m.recordClaim(v, message.From, m.acknowledged, &effects)
		}
	case raftpb.MsgAppResp:
		isAdmitted = m.MayAnswer() && m.verifyAcknowledgment(v, message, &effects)
		return isAdmitted, effects
	default:
	}
	return m.MayAnswer(), effects
}

// BuildLogReport returns the replica's answer to query, which may be nil, without AcknowledgedIndex.
func (m *Machine) BuildLogReport(v *View, query *wire.LogQuery) *wire.LogReport {
	committed := EntryID{query.GetCommittedTerm(), query.GetCommittedIndex()}
	// A voter that denies an entry which it has acknowledged would let the sender discard the history of their majority.
	hasEntry := committed.Index != 0 && (v.provesEntry(committed) || v.hasPendingEntry(committed))
	return &wire.LogReport{
		Shard: uint32(v.Group), From: v.ID, Term: v.Term, LastTerm: v.Last.Term, LastIndex: v.Last.Index,
		Applied:  &wire.LogPosition{Index: v.Applied.Index, Term: v.Applied.Term, Voters: v.Applied.Voters, Learners: v.Applied.Learners},
		IsLeader: v.IsRaftLeader, IsSuspect: m.IsSuspect() || m.claim != nil, HasAdvanced: v.HasAdvanced,
		IsDivergent: excludesEntry(v.Applied, committed), HasEntry: hasEntry && !haveDifferentTermEnds(v.Applied, query.GetApplied()),
	}
}

// ReceiveLogReport handles the answer of node from to any wire.LogQuery.
func (m *Machine) ReceiveLogReport(v *View, from kv.NodeID, report *wire.LogReport) (effects Effects) {
	if m.check != nil && report.Nonce == m.check.nonce {
		m.recordStartupReport(v, from, report, &effects)
		m.maybeAcceptReports(v, &effects)
	}
	m.recordClaimantReport(v, report, &effects)
	m.recordConflictReport(v, from, report, &effects)
	m.recordDiscardReport(v, from, report, &effects)
	m.lease.recordReport(v, from, report)
	if isOutrankedByCompetingLeader(v, report) {
		// That leader has no reason to query this node.
		effects.addMessage(m.BuildLogReport(v, nil), from)
	}
	// A new term ends this replica's leadership.
	if effects.Term == 0 && outranksCompetingLeader(v, report) {
		orderRebuild(v, &wire.Removal{To: report.From, CompetingTerm: report.Term}, &effects)
	}
	m.survey.recordReport(from, report)
	return effects
}
