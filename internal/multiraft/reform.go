package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wal"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	surveyInterval = 500 * time.Millisecond
	// These are the numbers of consecutive surveys that must agree. One can miss a replica that
	// is being created, and that would re-form too. A doubtful majority gets 3 s to elect a leader.
	lostSurveyCount     = 2
	doubtfulSurveyCount = 6
	// ReformOrderLifetime is how long a wire.ReformGroups order is obeyed.
	ReformOrderLifetime = 10 * time.Second
	// orderedTermGap skips the terms that the lost replicas may have had, if no term was granted.
	orderedTermGap = 1 << 18
)

// reformOrder is an operator's declaration that lostNodes will not return.
type reformOrder struct {
	lostNodes []uint32
	expiry    time.Duration
}

// survey asks every node of the site which replica of the group it has.
type survey struct {
	nonce   uint64
	endsAt  time.Duration
	reports map[kv.NodeID]*wire.LogReport
	// agreedCount is the number of consecutive earlier surveys by which this replica should re-form the group.
	agreedCount int
	// grant lasts for as long as consecutive surveys agree.
	grant TermGrant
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

func (s *survey) record(from kv.NodeID, report *wire.LogReport) {
	if s.reports != nil && report.Nonce == s.nonce {
		s.reports[from] = report
	}
}

// ShouldReform reports whether the group has lost its majority for good and this
// replica is its best survivor. It must be polled. Re-forming can lose committed
// entries, so it needs a recent wire.ReformGroups order unless isRecoverable
// says that the other site has the group's data, and that site grants a term.
func (r *Replica) ShouldReform(isRecoverable bool) bool {
	now := r.host.env.Now()
	isOrdered := now < r.host.reform.expiry
	// A leader counts a node as live even if that node has lost its replica.
	isWorking := r.hasLiveLeader() && !r.isRaftLeader() || r.IsLeading() && r.hasSynchronizedMajority()
	if isWorking || !isRecoverable && !isOrdered {
		r.survey = survey{}
		return false
	}
	if now < r.survey.endsAt {
		return false
	}
	var lostNodes []uint32
	if isOrdered {
		lostNodes = slices.Clone(r.host.reform.lostNodes)
	}
	for _, node := range r.host.leavingNodes {
		// A removal ends only when the group has moved, so it cannot wait for the node to leave.
		if isRecoverable && r.host.IsDead(kv.NodeID(node)) {
			lostNodes = append(lostNodes, node)
		}
	}
	majority := majorityIntact
	if reports, isComplete := r.listSurveyReports(lostNodes); isComplete && r.isBestSurvivor(reports) && (isRecoverable || len(r.applied.Voters) > 0) {
		majority = r.assessMajority(reports)
	}
	next := survey{nonce: r.host.env.Random(), endsAt: now + surveyInterval, reports: map[kv.NodeID]*wire.LogReport{}}
	if majority != majorityIntact {
		next.agreedCount, next.grant = r.survey.agreedCount+1, r.survey.grant
		isConfirmed := majority == majorityLost && next.agreedCount >= lostSurveyCount || next.agreedCount >= doubtfulSurveyCount
		if isConfirmed && (next.grant.Term != 0 || isOrdered) {
			return true
		}
		if isRecoverable {
			next.grant.Request(r.host.env, r.group, r.host.remoteNodes...)
		}
	}
	r.survey = next
	query := &wire.LogQuery{Shard: uint32(r.group), From: r.id, Nonce: r.survey.nonce}
	for _, node := range r.listPeerNodes(nil, true) {
		r.host.env.Send(node, query)
	}
	return false
}

func (r *Replica) hasSynchronizedMajority() bool {
	count := 0
	for _, voter := range r.applied.Voters {
		if voter == r.id || r.IsSynchronized(voter) {
			count++
		}
	}
	return count > len(r.applied.Voters)/2
}

// listSurveyReports returns the reports of a finished survey, this replica's own among them. They
// are incomplete if a node that may have a replica is silent, and is not in lostNodes.
func (r *Replica) listSurveyReports(lostNodes []uint32) (reports []*wire.LogReport, isComplete bool) {
	reports = append(reports, r.buildLogReport())
	var silentNodes []kv.NodeID
	for _, node := range r.host.nodes {
		switch report := r.survey.reports[node]; {
		case node == r.host.self:
		case report == nil && !slices.Contains(lostNodes, uint32(node)):
			silentNodes = append(silentNodes, node)
		case report.GetFrom() != 0:
			reports = append(reports, report)
		}
	}
	voters := findNewestVoters(reports)
	mayHaveReplica := func(node kv.NodeID) bool {
		hostsVoter := slices.ContainsFunc(voters, func(voter uint64) bool { return NodeOfReplica(voter) == node })
		// Only a voter's own membership is recent enough to rule a node out.
		return hostsVoter || slices.Contains(r.placement, uint32(node)) || !slices.Contains(voters, r.id)
	}
	return reports, r.survey.reports != nil && len(r.host.nodes) > 0 && !slices.ContainsFunc(silentNodes, mayHaveReplica)
}

func findNewestVoters(reports []*wire.LogReport) []uint64 {
	newest := reports[0].Applied
	for _, report := range reports {
		if getLogEnd(newest).isBefore(getLogEnd(report.Applied)) {
			newest = report.Applied
		}
	}
	return newest.GetVoters()
}

// isBestSurvivor reports whether this replica has the most current log.
func (r *Replica) isBestSurvivor(reports []*wire.LogReport) bool {
	end := logEnd{r.lastTerm, r.lastIndex}
	return !slices.ContainsFunc(reports, func(report *wire.LogReport) bool {
		// A leader wins a tie, because its followers take the group for working.
		losesTie := report.IsLeader && !r.isRaftLeader() || report.IsLeader == r.isRaftLeader() && report.From < r.id
		other := logEnd{report.LastTerm, report.LastIndex}
		return end.isBefore(other) || end == other && losesTie
	})
}

func (r *Replica) assessMajority(reports []*wire.LogReport) majorityState {
	voters := findNewestVoters(reports)
	presentCount, intactCount := 0, 0
	for _, report := range reports {
		if !slices.Contains(voters, report.From) {
			continue
		}
		presentCount++
		// A candidate counts votes by its own membership. A leader's followers learn theirs from it.
		if !report.IsSuspect && (r.isRaftLeader() || slices.Equal(report.Applied.GetVoters(), voters)) {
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

// GetReformTerm returns the term in which Reform restarts the group. It is above the site's state version too.
func (r *Replica) GetReformTerm() uint64 {
	known := max(r.Term(), r.host.stateVersion)
	if granted := r.survey.grant.Term; granted > known {
		return granted
	}
	return known + orderedTermGap
}

// Reform makes closed, a replica for which ShouldReform was true, the only voter
// of its group, and commits its whole log followed by firstEntry, which may be
// nil. WaitForWrites must have finished. done is called when it can be opened.
func (h *Host) Reform(closed *Replica, firstEntry []byte, done func()) {
	state, _ := h.log.GetGroup(closed.group)
	term := closed.GetReformTerm()
	var entries []wal.Entry
	appendEntry := func(kind raftpb.EntryType, data []byte) {
		entries = append(entries, wal.Entry{Index: state.LastIndex + 1 + uint64(len(entries)), Term: term, Type: uint8(kind), Data: data})
	}
	appendChange := func(kind raftpb.ConfChangeType, id uint64) {
		data, err := proto.Marshal(&raftpb.ConfChange{Type: &kind, NodeId: &id})
		if err != nil {
			h.env.Fail(err)
		}
		appendEntry(raftpb.EntryConfChange, data)
	}
	appendChange(raftpb.ConfChangeAddNode, closed.id)
	for _, id := range slices.Concat(closed.applied.Voters, closed.applied.Learners) {
		if id != closed.id {
			appendChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	appendEntry(raftpb.EntryNormal, firstEntry)
	h.appendInOrder(wal.Batch{
		Updates:  []wal.Update{{Group: closed.group, Entries: entries, HardState: &wal.HardState{Term: term, Commit: entries[len(entries)-1].Index}}},
		Metadata: []wal.Metadata{{Key: formatSuspectKey(closed.group)}},
	}, done)
}
