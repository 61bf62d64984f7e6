package recovery

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// These are the numbers of consecutive surveys that must agree. One can miss a replica that is
	// being created, and that would recover the group too. A doubtful majority gets 3 s to elect a leader.
	lostSurveyCount     = 2
	doubtfulSurveyCount = 6
	// orderedTermGap skips the terms that the lost replicas may have had, if no term was granted.
	orderedTermGap = 1 << 36
)

// survey asks every node of the site which replica of the group it has.
type survey struct {
	nonce   uint64
	endsAt  time.Duration
	reports map[kv.NodeID]*wire.LogReport
	// agreedCount is the number of consecutive earlier surveys by which this replica should recover the group.
	agreedCount int
	// grant lasts for as long as consecutive surveys agree.
	grant TermGrant
	// areLostVotersMajority is set when PollQuorum returns true.
	areLostVotersMajority bool
}

// majorityState is what a survey shows about the voters of the newest membership.
type majorityState int

const (
	// majorityIntact means that Raft elects a leader, however long that takes.
	majorityIntact majorityState = iota
	// majorityDoubtful needs suspect disks, or voters that know another membership. They can block each other for good.
	majorityDoubtful
	majorityLost
)

// PollQuorum reports whether the group has lost its majority for good and this replica
// is its best survivor. It must be called repeatedly while the group does not work, and
// ResetSurvey while it does. Quorum recovery can lose committed entries, so it needs an
// operator's order unless hasRemoteCopy says that the other site has the group's data,
// and that site grants a term.
func (m *Machine) PollQuorum(v *View, hasRemoteCopy bool) (shouldRecover bool, effects Effects) {
	isOrdered := v.isRecoveryOrdered()
	// The surveys of the site's nodes omit a node that has been removed.
	if !hasRemoteCopy && !isOrdered || !slices.Contains(v.Nodes, v.Self) {
		m.ResetSurvey()
		return false, effects
	}
	if v.Now < m.survey.endsAt {
		return false, effects
	}
	isLost := func(node kv.NodeID) bool {
		// A removal ends only when the group has moved, so it cannot wait for the node to leave.
		hasLeft := hasRemoteCopy && slices.Contains(v.LeavingNodes, uint32(node)) && v.IsDead(node)
		return hasLeft || isOrdered && v.isDeclaredLost(node)
	}
	majority := majorityIntact
	reports, isComplete := m.survey.listReports(v, m.BuildLogReport(v, nil), isLost)
	if isComplete && !v.isLeftover(reports[0]) && isBestSurvivor(v, reports) && (hasRemoteCopy || len(v.Applied.Voters) > 0) {
		majority = assessMajority(v, reports)
	}
	next := survey{nonce: m.random(), endsAt: v.Now + timing.LogSurveyInterval, reports: map[kv.NodeID]*wire.LogReport{}}
	if majority != majorityIntact {
		next.agreedCount, next.grant = m.survey.agreedCount+1, m.survey.grant
		isConfirmed := majority == majorityLost && next.agreedCount >= lostSurveyCount || next.agreedCount >= doubtfulSurveyCount
		if isConfirmed && (next.grant.Term != 0 || isOrdered) {
			voters := findNewestVoters(reports)
			lostVoters := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool {
				return slices.ContainsFunc(reports, func(report *wire.LogReport) bool { return report.From == voter && !report.IsSuspect })
			})
			m.survey.areLostVotersMajority = len(voters) == 0 || len(lostVoters) > len(voters)/2
			return true, effects
		}
		if hasRemoteCopy && next.grant.Term == 0 {
			effects.addMessage(next.grant.BuildRequest(v.Group, m.random), v.RemoteNodes...)
		}
	}
	m.survey = next
	effects.addMessage(v.newLogQuery(next.nonce), v.ListPeerNodes(nil, true)...)
	return false, effects
}

// AreLostVotersMajority reports whether the voters that the survey has not found on trusted disks could elect a leader. PollQuorum must have returned true.
func (m *Machine) AreLostVotersMajority() bool { return m.survey.areLostVotersMajority }

// ResetSurvey discards all evidence of a lost majority, and any granted term.
func (m *Machine) ResetSurvey() { m.survey = survey{} }

// ReceiveTermGrant handles the primary site's answer.
func (m *Machine) ReceiveTermGrant(answer *wire.QuorumRecoveryTerm) { m.survey.grant.Record(answer) }

// PlanQuorumRecovery returns the membership changes that make the replica the only voter,
// and their term, which is above the site's state version too. PollQuorum must have returned true,
// or the replica must be the founder of v.Formation.
func (m *Machine) PlanQuorumRecovery(v *View) (term uint64, changes []*raftpb.ConfChange) {
	term = m.survey.grant.Term
	// A restored state can name the founder of a formation that has long been running.
	if v.Formation.GetFounder() == v.ID && LacksFormation(v.Applied, v.Formation) {
		term = v.Formation.Term
	} else if known := max(v.Term, v.StateVersion, v.Formation.GetTerm()); term <= known {
		term = known + orderedTermGap
	}
	changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(v.ID)})
	for _, id := range slices.Concat(v.Applied.Voters, v.Applied.Learners) {
		if id != v.ID {
			changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
		}
	}
	return term, changes
}

func (s *survey) recordReport(from kv.NodeID, report *wire.LogReport) {
	if s.reports != nil && report.Nonce == s.nonce {
		s.reports[from] = report
	}
}

// listReports returns own and the reports of a finished survey. They are
// incomplete if a node that may have a replica is silent and not lost.
func (s *survey) listReports(v *View, own *wire.LogReport, isLost func(kv.NodeID) bool) (reports []*wire.LogReport, isComplete bool) {
	reports = append(reports, own)
	var silentNodes []kv.NodeID
	for _, node := range slices.Concat(v.Nodes, v.UnlistedNodes) {
		switch report := s.reports[node]; {
		case node == v.Self:
		case report == nil && !isLost(node):
			silentNodes = append(silentNodes, node)
		case report.GetFrom() != 0 && !v.isLeftover(report):
			reports = append(reports, report)
		}
	}
	voters := findNewestVoters(reports)
	isTrustedVoter := func(report *wire.LogReport) bool { return !report.IsSuspect && slices.Contains(voters, report.From) }
	// Suspect disks may have forgotten any change of the membership, and any node.
	if own.IsSuspect && !slices.ContainsFunc(reports, isTrustedVoter) {
		return reports, s.reports != nil && len(v.Nodes) > 0 && len(silentNodes) == 0 && !v.AwaitsCurrentNodes
	}
	mayHaveReplica := func(node kv.NodeID) bool {
		hostsVoter := slices.ContainsFunc(voters, func(voter uint64) bool { return kv.NodeOfReplica(voter) == node })
		// Only a voter's own membership, or a state that the control group will compare with its own, is recent enough to rule a node out.
		isRuledOut := slices.Contains(voters, v.ID) || v.isRuledOutAsHost(node) && v.IsDead(node)
		return hostsVoter || slices.Contains(v.Placement, uint32(node)) || !isRuledOut && slices.Contains(v.Nodes, node)
	}
	return reports, s.reports != nil && len(v.Nodes) > 0 && !slices.ContainsFunc(silentNodes, mayHaveReplica)
}

func findNewestVoters(reports []*wire.LogReport) []uint64 {
	newest := reports[0].Applied
	for _, report := range reports {
		if getEntryID(newest).IsBefore(getEntryID(report.Applied)) {
			newest = report.Applied
		}
	}
	return newest.GetVoters()
}

// isBestSurvivor reports whether this replica has the most current log.
func isBestSurvivor(v *View, reports []*wire.LogReport) bool {
	return !slices.ContainsFunc(reports, func(report *wire.LogReport) bool {
		// A leader wins a tie, because its followers take the group for working.
		losesTie := report.IsLeader && !v.IsRaftLeader || report.IsLeader == v.IsRaftLeader && report.From < v.ID
		other := EntryID{report.LastTerm, report.LastIndex}
		return v.Last.IsBefore(other) || v.Last == other && losesTie
	})
}

func assessMajority(v *View, reports []*wire.LogReport) majorityState {
	voters := findNewestVoters(reports)
	presentCount, intactCount := 0, 0
	for _, report := range reports {
		if !slices.Contains(voters, report.From) {
			continue
		}
		presentCount++
		// A candidate counts votes by its own membership. A leader's followers learn theirs from it.
		if !report.IsSuspect && (v.IsRaftLeader || slices.Equal(report.Applied.GetVoters(), voters)) {
			intactCount++
		}
	}
	switch {
	case intactCount > len(voters)/2:
		return majorityIntact
	case presentCount > len(voters)/2:
		return majorityDoubtful
	default:
		return majorityLost
	}
}

// HasEveryCommittedEntry reports whether each majority of the group includes this replica, and its
// log has followed the group since it was opened. Its quorum recovery then loses no committed entry.
func (m *Machine) HasEveryCommittedEntry(v *View) bool {
	return len(v.Applied.Voters) == 2 && v.isVoter(v.ID) && v.HasAdvanced && !m.IsSuspect() && m.claim == nil
}
