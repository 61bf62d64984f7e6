package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wal"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	joinRequestInterval = 250 * time.Millisecond
	// leaderSearchTimeout is the time without a leader after which a replica asks all
	// nodes, because the group may have left every voter that the replica knows.
	leaderSearchTimeout = 3 * time.Second
	// promotionDelay is how long a learner must keep up before it becomes a voter.
	promotionDelay = 300 * time.Millisecond
)

// joiningState is a replica's side of its membership.
type joiningState struct {
	nextRequest time.Duration
	// removedAt is a log position at which this replica was no member, or zero.
	removedAt   logEnd
	hasDiverged bool
}

// CreateReplica replaces whatever the log holds for group by an empty replica
// with a new ID, and calls done when OpenReplica can open it. That replica joins
// as a learner. It may start from any snapshot of the group.
func (h *Host) CreateReplica(group kv.ShardID, done func()) {
	// The high bit keeps the generation apart from initialGeneration.
	id := NewReplicaID(h.self, h.env.Random()|1<<(generationBits-1))
	batch := newDeletion(group)
	batch.Updates[0].Reset = &wal.Reset{ReplicaID: id}
	h.appendInOrder(batch, done)
}

// DeleteReplica deletes the log of a group that has no open replica, and then calls done.
func (h *Host) DeleteReplica(group kv.ShardID, done func()) {
	h.appendInOrder(newDeletion(group), done)
}

// WaitForWrites calls done when the writes of every replica so far are durable.
// A closed replica may be opened again only after that.
func (h *Host) WaitForWrites(done func()) { h.appendInOrder(wal.Batch{}, done) }

func (h *Host) appendInOrder(batch wal.Batch, done func()) {
	h.writeBatch()
	h.log.Append(batch, func() { h.env.Post(done) })
}

func newDeletion(group kv.ShardID) wal.Batch {
	return wal.Batch{
		Updates:  []wal.Update{{Group: group, Delete: true}},
		Metadata: []wal.Metadata{{Key: formatInitialPositionKey(group)}, {Key: formatSuspectKey(group)}},
	}
}

// IsRemoved reports whether both the group and the placement have dropped this
// replica, or its state has diverged, so that its owner should delete it.
func (r *Replica) IsRemoved() bool {
	// A replica that has been added again has entries after its removal.
	isRemoved := r.joining.removedAt.term != 0 && !r.joining.removedAt.isBefore(logEnd{r.lastTerm, r.lastIndex})
	return r.joining.hasDiverged || isRemoved && !r.isPlaced(r.id)
}

func (r *Replica) isPlaced(replicaID uint64) bool {
	return slices.Contains(r.placement, uint32(NodeOfReplica(replicaID)))
}

func (r *Replica) isMember(replicaID uint64) bool { return hasMember(r.applied, replicaID) }

func hasMember(membership *wire.LogPosition, replicaID uint64) bool {
	return slices.Contains(membership.Voters, replicaID) || slices.Contains(membership.Learners, replicaID)
}

// listPeerNodes returns the other nodes that host voters or are in the placement
// or, with includesAll, all other nodes of the site.
func (r *Replica) listPeerNodes(voters []uint64, includesAll bool) []kv.NodeID {
	var nodes []kv.NodeID
	if includesAll {
		nodes = slices.Clone(r.host.nodes)
	}
	for _, voter := range voters {
		nodes = append(nodes, NodeOfReplica(voter))
	}
	for _, node := range r.placement {
		nodes = append(nodes, kv.NodeID(node))
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node kv.NodeID) bool { return node == r.host.self })
}

// maybeRequestJoin looks for the leader of a group that does not contact this replica.
func (r *Replica) maybeRequestJoin() {
	now := r.host.env.Now()
	if now < r.joining.nextRequest || r.hasLiveLeader() {
		return
	}
	r.joining.nextRequest = now + joinRequestInterval
	request := &wire.JoinRequest{Shard: uint32(r.group), From: r.id, AppliedIndex: r.applied.Index, AppliedTerm: r.applied.Term}
	mayHaveMoved := !r.isMember(r.id) || now-r.election.lastLeaderContact >= leaderSearchTimeout
	for _, node := range r.listPeerNodes(r.applied.Voters, mayHaveMoved) {
		r.host.env.Send(node, request)
	}
}

func (r *Replica) receiveJoinRequest(request *wire.JoinRequest) {
	switch {
	case !r.IsLeading() || r.isMember(request.From) || len(r.placement) == 0:
	case request.AppliedTerm < r.Term() && r.contradictsLog(logEnd{request.AppliedTerm, request.AppliedIndex}):
		r.orderRebuild(request.From, logEnd{request.AppliedTerm, request.AppliedIndex}, 0)
	case r.isPlaced(request.From):
		r.leader.applicant = request.From
	case !slices.ContainsFunc(r.writes, func(write pendingWrite) bool { return write.commitsMembership }):
		r.host.env.Send(NodeOfReplica(request.From), &wire.Removal{Shard: request.Shard, To: request.From, Term: r.Term(), LastIndex: r.lastIndex})
	}
}

func (r *Replica) receiveRemoval(removal *wire.Removal) {
	if removal.Diverged {
		if !r.joining.hasDiverged && r.confirmsDivergence(removal) {
			r.joining.hasDiverged = true
			r.host.env.Logger().Warn("the replica has diverged from its group and is rebuilt", "group", r.group, "order", removal)
		}
		return
	}
	if removal.Term >= r.Term() && !r.hasLiveLeader() && len(r.placement) > 0 && !r.isPlaced(r.id) {
		r.joining.removedAt = logEnd{removal.Term, removal.LastIndex}
	}
}

// maybeChangeMembership proposes the next single step toward the placement.
func (r *Replica) maybeChangeMembership() {
	if !r.CanPropose() || len(r.placement) == 0 || r.applied.Index < r.leader.membershipIndex {
		return
	}
	kind, replicaID := r.planMembershipChange()
	if replicaID == 0 || r.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &replicaID}) != nil {
		return
	}
	r.lastIndex++
	r.leader.membershipIndex = r.lastIndex
	r.host.env.Logger().Info("changing membership", "group", r.group, "change", kind, "node", NodeOfReplica(replicaID))
	r.markDirty()
}

// planMembershipChange never removes a voter before its replacement has caught up.
func (r *Replica) planMembershipChange() (kind raftpb.ConfChangeType, replicaID uint64) {
	applicant := r.leader.applicant
	for _, learner := range r.applied.Learners {
		// A late request can add a replica that its node has replaced since.
		isSuccessor := func(id uint64) bool {
			return id != learner && NodeOfReplica(id) == NodeOfReplica(learner) && (id == applicant || r.IsSynchronized(id))
		}
		isSuperseded := !r.IsSynchronized(learner) && (isSuccessor(applicant) || slices.ContainsFunc(r.applied.Voters, isSuccessor))
		if !r.isPlaced(learner) || isSuperseded {
			return raftpb.ConfChangeRemoveNode, learner
		}
		if !r.hasKeptUp(learner, promotionDelay) {
			continue
		}
		// A node has one replica, so a voter on the same node lost its disk.
		if i := slices.IndexFunc(r.applied.Voters, func(id uint64) bool { return NodeOfReplica(id) == NodeOfReplica(learner) }); i >= 0 {
			return raftpb.ConfChangeRemoveNode, r.applied.Voters[i]
		}
		return raftpb.ConfChangeAddNode, learner
	}
	r.leader.applicant = 0
	if applicant != 0 && !r.isMember(applicant) && r.isPlaced(applicant) {
		return raftpb.ConfChangeAddLearnerNode, applicant
	}
	return raftpb.ConfChangeRemoveNode, r.findSurplusVoter()
}

// findSurplusVoter returns a follower that the placement does not list, once
// every listed node is a voter and a majority of them is current. A leader that
// is not listed hands over first.
func (r *Replica) findSurplusVoter() uint64 {
	var surplus uint64
	placedCount, currentCount := 0, 0
	for _, voter := range r.applied.Voters {
		switch {
		case r.isPlaced(voter):
			placedCount++
			if r.IsSynchronized(voter) {
				currentCount++
			}
		case voter != r.id && (surplus == 0 || !r.IsSynchronized(voter)):
			surplus = voter
		}
	}
	if placedCount < len(r.placement) || currentCount <= placedCount/2 {
		return 0
	}
	return surplus
}

func (r *Replica) hasKeptUp(replicaID uint64, duration time.Duration) bool {
	return slices.ContainsFunc(r.leader.synchronized, func(f synchronizedFollower) bool {
		return f.id == replicaID && r.host.env.Now()-f.since >= duration
	})
}
