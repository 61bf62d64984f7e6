package recovery

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// InitialTerm is the term of a bootstrapped log. No leader has it.
const InitialTerm = 1

// maxSkippedTermCount lets two histories draw the same term once in a billion pairs of elections.
// It is far below orderedTermGap, and the distance between two granted terms.
const maxSkippedTermCount = 1 << 30

// startupCheck keeps a replica whose disk was rolled back from breaking the
// promises that it has forgotten.
//
// A forgotten vote went to a voter that still has that term, and a forgotten
// entry, if committed, is in the log of another voter. So the replica collects
// the others' terms and log ends, moves to the highest term, and from then on
// votes only in higher terms and for candidates at least as current as every
// report, until its own log is that current too.
//
// A disk that is suspect, or that its observers have not vouched for, needs reports from all voters. Otherwise a
// majority suffices, since one dead node must not block a restart. A rollback
// that only unreachable nodes could notice therefore goes unnoticed.
//
// A sole voter is a majority by itself, so no voter that it knows remembers
// whether the group has grown since. It asks every node of the site instead. So does a
// replica whose voters all have suspect disks, because the group may have left them.
type startupCheck struct {
	nonce     uint64
	isSuspect bool
	startedAt time.Duration
	nextQuery time.Duration
	// firstReportAt can be long after startedAt, because a node replays its log before it connects.
	firstReportAt time.Duration
	// membership is the newest that the replica or a report has applied.
	membership *wire.LogPosition
	reports    []logReport
	// answeredNodes have answered, possibly that they have no replica.
	answeredNodes []kv.NodeID
	// term is the highest reported. The replica may have voted in it.
	term uint64
	// mustEndTerm is the term of a leader that remembers forgotten entries, or zero.
	mustEndTerm uint64
	// hasReports is set once enough reports have arrived to act as a follower.
	hasReports bool
	// hasSeenLeader means that one of those reports came from a leader.
	hasSeenLeader bool
	// ownLeaderTerm is the highest term of a reporting leader that counts this replica as a voter.
	ownLeaderTerm uint64
	// trustedReplicas have reported that their disks are not suspect.
	trustedReplicas []uint64
	// earlierTermVoters have advanced in a term before that of the last applied entry.
	earlierTermVoters []uint64
}

type logReport struct {
	from uint64
	last EntryID
}

func newStartupCheck(v *View, nonce uint64, isSuspect bool) *startupCheck {
	return &startupCheck{nonce: nonce, isSuspect: isSuspect, startedAt: v.Now, membership: v.Applied.CloneVT()}
}

// Tick advances the startup check.
func (m *Machine) Tick(v *View) (effects Effects) {
	m.maybeQueryClaimant(v, &effects)
	check := m.check
	if check == nil {
		return effects
	}
	if check.isSuspect && v.Liveness.HasOriginalDisk && v.Last.Term == InitialTerm && check.mustEndTerm == 0 {
		effects.ClearsSuspicion, check.isSuspect = true, false
	}
	m.maybeAcceptReports(v, &effects)
	switch hasCaughtUp := check.hasReports && check.hasCaughtUp(v.Last); {
	case !check.hasReports && v.Now-check.startedAt > timing.StartupCheckTimeout:
		m.check = newStartupCheck(v, check.nonce, check.isSuspect)
		m.check.mustEndTerm = check.mustEndTerm
	case hasCaughtUp && !v.HasPendingWrites:
		effects.ClearsSuspicion, check.isSuspect = effects.ClearsSuspicion || check.isSuspect, false
		if max(v.Term, effects.Term) > check.term {
			m.check = nil
		}
	case !hasCaughtUp && v.Now >= check.nextQuery:
		// Queries continue until the replica has caught up, because a reported
		// entry that was not durable or not committed may disappear.
		check.nextQuery = v.Now + timing.LogQueryInterval
		effects.addMessage(v.newLogQuery(check.nonce), check.listNodesToQuery(v)...)
	}
	return effects
}

// suspectDisk reacts to proof that the replica has forgotten entries: the leader of
// acknowledged.Term counts those up to acknowledged.Index as acknowledged.
func (m *Machine) suspectDisk(v *View, acknowledged EntryID, effects *Effects) {
	effects.ForgottenIndex = acknowledged.Index
	if m.MayAnswer() {
		m.check = newStartupCheck(v, m.random(), true)
	}
	m.check.isSuspect, m.check.mustEndTerm = true, max(m.check.mustEndTerm, acknowledged.Term)
}

func (m *Machine) inspectHeartbeat(v *View, heartbeat *wire.Raft, effects *Effects) {
	// A heartbeat's commit index is at most what this replica acknowledged.
	if heartbeat.Term >= m.acknowledged.Term {
		m.acknowledged = EntryID{heartbeat.Term, heartbeat.Commit}
	}
	if m.MayAnswer() && heartbeat.Term >= v.Term && heartbeat.Commit > v.Last.Index {
		m.recordClaim(v, heartbeat.From, EntryID{heartbeat.Term, heartbeat.Commit}, effects)
	}
	// A rolled-back disk may hold entries that this leader has overwritten. Only
	// an entry of the leader's own term proves that the log is a prefix of its log.
	if v.Last.Term != heartbeat.Term {
		heartbeat.Commit = 0
	}
}

// contradictsAcknowledgment reports whether the entry before those of message is
// one that the leader counts as acknowledged, and has another term in this log.
func (m *Machine) contradictsAcknowledgment(v *View, message *wire.Raft) bool {
	isAcknowledged := message.Term == v.Term && message.Term == m.acknowledged.Term && message.Index <= m.acknowledged.Index
	return isAcknowledged && v.hasOtherEntry(EntryID{message.LogTerm, message.Index})
}

func (m *Machine) recordStartupReport(v *View, from kv.NodeID, report *wire.LogReport, effects *Effects) {
	check := m.check
	check.recordAnswer(from, report.From)
	// Terms come first, because a group may have a shorter log after quorum recovery.
	hasNewerMembership := getEntryID(check.membership).IsBefore(getEntryID(report.Applied))
	showsOtherVoters := hasNewerMembership && !v.isSoleVoter(report.Applied)
	if report.From == 0 || v.isSoleVoter(check.membership) && (check.hasReports || !showsOtherVoters) {
		if !check.hasReports && v.isSoleVoter(report.Applied) {
			// This replica's own learner may have entries of a term that the disk has forgotten.
			check.term = max(check.term, report.Term)
		}
		return
	}
	last := EntryID{report.LastTerm, report.LastIndex}
	if len(check.reports) == 0 {
		check.firstReportAt = v.Now
	}
	check.recordLastEntry(report.From, last)
	if check.hasReports {
		return
	}
	check.term, check.hasSeenLeader = max(check.term, report.Term), check.hasSeenLeader || report.IsLeader
	if report.IsLeader && slices.Contains(report.Applied.GetVoters(), v.ID) {
		check.ownLeaderTerm = max(check.ownLeaderTerm, report.Term)
	}
	if !report.IsSuspect && !slices.Contains(check.trustedReplicas, report.From) {
		check.trustedReplicas = append(check.trustedReplicas, report.From)
	}
	if hasNewerMembership {
		check.membership = report.Applied
	}
	if report.HasAdvanced && report.Term < v.Applied.Term && !slices.Contains(check.earlierTermVoters, report.From) {
		check.earlierTermVoters = append(check.earlierTermVoters, report.From)
	}
	// An old log can be longer than the leader's, which sends no append to a follower that has acknowledged all of it.
	lacksAcknowledgedEnd := report.IsLeader && report.AcknowledgedIndex == report.LastIndex && v.Last.IsBefore(last)
	if (report.AcknowledgedIndex > v.Last.Index || lacksAcknowledgedEnd) && report.Term >= v.Term {
		if !check.isSuspect && !v.isDivergentFrom(report) {
			m.suspectDisk(v, EntryID{report.Term, report.AcknowledgedIndex}, effects)
		}
		// A leader never lowers its record of a follower, so its term has to end.
		check.mustEndTerm = max(check.mustEndTerm, report.Term)
	}
}

func (m *Machine) maybeAcceptReports(v *View, effects *Effects) {
	check := m.check
	if check.hasReports {
		return
	}
	if getEntryID(check.membership).IsBefore(getEntryID(v.Applied)) {
		check.membership = v.Applied.CloneVT()
	}
	// A majority has committed the applied entry, so this one was rolled back and has continued without it.
	if v.isMajority(check.earlierTermVoters) {
		m.yieldToMajority(effects)
		return
	}
	if check.hasReports = check.hasEnoughReports(v); !check.hasReports {
		return
	}
	effects.ResumesVoter = check.isSuspect && (slices.Contains(check.membership.Voters, v.ID) || check.ownLeaderTerm != 0)
	// If a majority was rolled back, no report has the terms that it went on to. A second leader in one of
	// them would write other entries than the first, and Raft could not tell a disk that has those from its own.
	if !check.hasSeenLeader && slices.Contains(check.membership.Voters, v.ID) && v.Last.Term != InitialTerm {
		check.term = max(check.term, v.Term) + m.random()%maxSkippedTermCount
	}
	term := check.term
	if check.mustEndTerm != 0 {
		term = max(term, check.mustEndTerm+1)
	}
	if term > v.Term {
		effects.Term = term
	}
}

func (c *startupCheck) hasEnoughReports(v *View) bool {
	voters := c.membership.Voters
	switch {
	case len(voters) == 0:
		// An empty log may be the old disk of a replica that has become a voter since.
		return false
	case v.Applied.HasMember(v.ID) && !c.membership.HasMember(v.ID) && c.ownLeaderTerm <= c.membership.Term:
		// The group has recovered without this replica, or has removed it. Its old voters must not elect a competing leader.
		// If they already have one in a later term, that membership is of a lost history.
		return false
	case c.mustAskSite(v) && !c.hasSiteAnswered(v):
		return false
	}
	reportedCount, expectsMoreReports := 0, false
	for _, voter := range voters {
		// A voter on this node with another ID was lost with the disk that this one has replaced.
		if kv.NodeOfReplica(voter) == v.Self || slices.ContainsFunc(c.reports, func(report logReport) bool { return report.from == voter }) {
			reportedCount++
		} else if !v.IsOnDeadNode(voter) {
			// Without the leader's report, the replica would skip terms and depose it.
			expectsMoreReports = v.Now-c.firstReportAt < timing.LogReportTimeout
		}
	}
	return reportedCount == len(voters) || !c.mayBeRestored(v) && !expectsMoreReports && reportedCount > len(voters)/2
}

func (c *startupCheck) mayBeRestored(v *View) bool { return c.isSuspect || v.Liveness.IsUnvouched }

// recordAnswer notes that node has the replica replicaID, or none if that is zero.
func (c *startupCheck) recordAnswer(node kv.NodeID, replicaID uint64) {
	if !slices.Contains(c.answeredNodes, node) {
		c.answeredNodes = append(c.answeredNodes, node)
	}
	if !c.isSuspect {
		// A replica that its node has lost or replaced can neither lead nor be caught up with.
		c.reports = slices.DeleteFunc(c.reports, func(old logReport) bool { return old.from != replicaID && kv.NodeOfReplica(old.from) == node })
	}
}

// recordLastEntry keeps a replica's least current report. Each has all entries that were committed before this start.
func (c *startupCheck) recordLastEntry(replicaID uint64, last EntryID) {
	if index := slices.IndexFunc(c.reports, func(old logReport) bool { return old.from == replicaID }); index < 0 {
		c.reports = append(c.reports, logReport{replicaID, last})
	} else if last.IsBefore(c.reports[index].last) {
		c.reports[index].last = last
	}
}

// isCurrent reports whether a log that ends at last has every committed entry that the reports vouch for.
func (c *startupCheck) isCurrent(v *View, last EntryID) bool {
	return !slices.ContainsFunc(c.reports, func(report logReport) bool {
		// A learner can be ahead of every voter, and never campaigns.
		mayCampaign := slices.Contains(c.membership.Voters, report.from) && !v.IsOnDeadNode(report.from)
		return last.IsBefore(report.last) && (c.mayBeRestored(v) || mayCampaign)
	})
}

// isInReinitializedMajority reports whether most voters of a group that has run before, this one included, have a bootstrapped log.
// Two voters commit without the third, lose their disks, and run `init` again. They would then elect the third, which lacks the commit.
func (c *startupCheck) isInReinitializedMajority(v *View) bool {
	// At the group's first start, isSuspect ends once all voters have reported a bootstrapped log.
	// A control group would be a second copy of its site's vote, if the two are only cut off (A8).
	if !c.isSuspect || !v.HoldsInitialReplicas && v.Group != kv.ControlGroup || v.Last.Term != InitialTerm {
		return false
	}
	initialReplicas := []uint64{v.ID}
	for _, report := range c.reports {
		if report.last.Term == InitialTerm {
			initialReplicas = append(initialReplicas, report.from)
		}
	}
	return v.isMajority(initialReplicas)
}

func (c *startupCheck) hasCaughtUp(last EntryID) bool {
	return !slices.ContainsFunc(c.reports, func(report logReport) bool { return last.IsBefore(report.last) })
}

func (c *startupCheck) listNodesToQuery(v *View) []kv.NodeID {
	if v.isSoleVoter(c.membership) {
		return c.listUnansweredNodes(v)
	}
	isMembershipStale := !c.hasReports && v.Now-c.startedAt > timing.LogReportTimeout
	return v.ListPeerNodes(c.membership.Voters, isMembershipStale)
}

func (c *startupCheck) listUnansweredNodes(v *View) []kv.NodeID {
	return slices.DeleteFunc(v.ListPeerNodes(nil, true), func(node kv.NodeID) bool { return slices.Contains(c.answeredNodes, node) })
}

// mustAskSite reports whether no voter can vouch that the group still has the membership of the check.
func (c *startupCheck) mustAskSite(v *View) bool {
	hasTrustedVoter := slices.ContainsFunc(c.trustedReplicas, func(replicaID uint64) bool { return slices.Contains(c.membership.Voters, replicaID) })
	// The site's state says whether a newly initialized shard has run before.
	isNewShard := v.Group != kv.ControlGroup && v.Last.Term == InitialTerm
	return v.isSoleVoter(c.membership) || c.isSuspect && !hasTrustedVoter && !isNewShard
}

// hasSiteAnswered reports whether the replica may conclude that no node has a newer membership of its group.
func (c *startupCheck) hasSiteAnswered(v *View) bool {
	// The list of nodes is as old as the disk until the nodes that have joined since make contact.
	if v.Now-v.StartedAt < timing.LogReportTimeout || c.isSuspect && v.AwaitsCurrentNodes {
		return false
	}
	return !slices.ContainsFunc(c.listUnansweredNodes(v), func(node kv.NodeID) bool {
		return c.isSuspect || !v.IsDead(node) && !slices.Contains(v.UnlistedNodes, node) && v.Now-c.startedAt < 2*timing.LogReportTimeout
	})
}

// ListAwaitedNodes returns the nodes outside the site's state for whose answers a suspect replica is waiting.
func (m *Machine) ListAwaitedNodes(v *View) []kv.NodeID {
	if !m.IsSuspect() || m.check.hasReports || !m.check.mustAskSite(v) {
		return nil
	}
	return slices.DeleteFunc(m.check.listUnansweredNodes(v), func(node kv.NodeID) bool { return !slices.Contains(v.UnlistedNodes, node) })
}
