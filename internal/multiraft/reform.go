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
	// isConfirmation means that the previous survey found this replica to be the best survivor.
	isConfirmation bool
	// grant lasts for as long as consecutive surveys agree.
	grant TermGrant
}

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
	// One survey can miss a replica that is being created, and that would re-form too.
	isBest := r.survey.reports != nil && r.isBestSurvivor(lostNodes) && (isRecoverable || len(r.applied.Voters) > 0)
	grant := r.survey.grant
	switch {
	case !isBest:
		grant = TermGrant{}
	case r.survey.isConfirmation && (grant.Term != 0 || isOrdered):
		return true
	case isRecoverable:
		grant.Request(r.host.env, r.group, r.host.remoteNodes...)
	}
	r.survey = survey{isConfirmation: isBest, grant: grant, nonce: r.host.env.Random(), endsAt: now + surveyInterval, reports: map[kv.NodeID]*wire.LogReport{}}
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

// isBestSurvivor evaluates a finished survey. A silent node counts as holding
// its replica, unless it is in lostNodes or has left the site.
func (r *Replica) isBestSurvivor(lostNodes []uint32) bool {
	membership, end := r.applied, logEnd{r.lastTerm, r.lastIndex}
	// A restored replica cannot vote without the report of a voter that is gone, nor for a
	// survivor that is behind such a report.
	mayVote := map[uint64]bool{r.id: !r.isUnchecked() && (r.check == nil || r.isCurrent(end))}
	var silentNodes []kv.NodeID
	for _, node := range r.host.nodes {
		report := r.survey.reports[node]
		switch {
		case node == r.host.self:
		case report == nil && !slices.Contains(lostNodes, uint32(node)):
			silentNodes = append(silentNodes, node)
		case report.GetFrom() != 0:
			// A leader wins a tie, because its followers take the group for working.
			losesTie := report.IsLeader && !r.isRaftLeader() || report.IsLeader == r.isRaftLeader() && report.From < r.id
			if other := (logEnd{report.LastTerm, report.LastIndex}); end.isBefore(other) || end == other && losesTie {
				return false
			}
			if mayVote[report.From] = !report.IsUnchecked; getLogEnd(membership).isBefore(getLogEnd(report.Applied)) {
				membership = report.Applied
			}
		}
	}
	// A silent node that has, or may have, a replica could be the better survivor.
	// Only a voter's own membership is recent enough to rule that out.
	for _, node := range silentNodes {
		hostsVoter := slices.ContainsFunc(membership.Voters, func(voter uint64) bool { return NodeOfReplica(voter) == node })
		if hostsVoter || slices.Contains(r.placement, uint32(node)) || !slices.Contains(membership.Voters, r.id) {
			return false
		}
	}
	hasMajority := func(voters []uint64) bool {
		count := 0
		for _, voter := range voters {
			if mayVote[voter] || slices.Contains(silentNodes, NodeOfReplica(voter)) {
				count++
			}
		}
		return count > len(voters)/2
	}
	// A candidate counts votes by its own membership, which an old disk can make obsolete.
	isElectable := func(id uint64, own *wire.LogPosition) bool {
		return slices.Contains(own.GetVoters(), id) && hasMajority(own.GetVoters())
	}
	hasCandidate := isElectable(r.id, r.applied) || slices.ContainsFunc(r.host.nodes, func(node kv.NodeID) bool {
		report := r.survey.reports[node]
		return isElectable(report.GetFrom(), report.GetApplied()) && !report.IsBehind
	})
	return len(r.host.nodes) > 0 && (!hasMajority(membership.Voters) || !hasCandidate)
}

// queryMissingReplicas asks the placed nodes that host no synchronized member which replica they have.
func (r *Replica) queryMissingReplicas() {
	for _, node := range r.placement {
		isOnNode := func(id uint64) bool { return NodeOfReplica(id) == kv.NodeID(node) && r.IsSynchronized(id) }
		isMissing := !slices.ContainsFunc(r.applied.Voters, isOnNode) && !slices.ContainsFunc(r.applied.Learners, isOnNode)
		if isMissing && kv.NodeID(node) != r.host.self && !r.host.IsDead(kv.NodeID(node)) {
			r.host.env.Send(kv.NodeID(node), &wire.LogQuery{Shard: uint32(r.group), From: r.id})
		}
	}
}

// removeRivalLeader handles a node that has returned with the disk it had before
// the group was re-formed. Its replica leads a group of its own, so it never asks to join.
func (r *Replica) removeRivalLeader(report *wire.LogReport) {
	if r.IsLeading() && report.IsLeader && report.Term < r.Term() && !r.isMember(report.From) &&
		!slices.ContainsFunc(report.Applied.GetVoters(), r.isMember) {
		r.host.env.Send(NodeOfReplica(report.From), &wire.Removal{Shard: report.Shard, To: report.From, Term: r.Term(), Diverged: true})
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
