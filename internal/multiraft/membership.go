package multiraft

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// maxJoinTermEndCount keeps a wire.JoinRequest small, because every replica without a leader repeats it.
const maxJoinTermEndCount = 32

// joiner is a replica's side of its membership.
type joiner struct {
	*replicaState
	nextRequest time.Duration
	// removedAt is a log position at which this replica was no member, or zero.
	removedAt recovery.EntryID
	// isNodeRemoved is set by MarkRemoved.
	isNodeRemoved bool
}

// CreateReplica replaces whatever the log holds for group by an empty replica
// with a new ID, and calls done when OpenReplica can open it. That replica joins
// as a learner. It may start from any snapshot of the group.
func (h *Host) CreateReplica(group kv.ShardID, done func()) {
	// The high bit keeps the generation apart from initialGeneration.
	id := kv.NewReplicaID(h.site.Self, h.env.Random()|1<<(kv.ReplicaGenerationBits-1))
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
		Metadata: []wal.Metadata{{Key: formatInitialPositionKey(group)}, {Key: formatSuspectKey(group)}, {Key: formatDiscardKey(group)}},
	}
}

// IsRemoved reports whether both the group and the placement have dropped this
// replica, or its state has diverged, so that its owner should delete it.
func (r *Replica) IsRemoved() bool {
	// A replica that has been added again has entries after its removal.
	isRemoved := r.joining.removedAt.Term != 0 && !r.joining.removedAt.IsBefore(r.last)
	return r.joining.isNodeRemoved || r.recovery.HasDiverged() || isRemoved && !r.members.isPlaced(r.id)
}

// HasDiverged reports whether there is evidence that the replica has committed an entry which its group lacks.
func (s *replicaState) HasDiverged() bool { return s.recovery.HasDiverged() }

// MarkRemoved makes IsRemoved true without an order from the group, because the node has left its site.
func (r *Replica) MarkRemoved() { r.joining.isNodeRemoved = true }

// maybeRequestJoin looks for the leader of a group that does not contact this replica.
func (j *joiner) maybeRequestJoin() {
	now := j.env.Now()
	if now < j.nextRequest || j.hasLiveLeader() {
		return
	}
	j.nextRequest = now + timing.JoinRequestInterval
	request := &wire.JoinRequest{Shard: uint32(j.group), From: j.id, AppliedIndex: j.applied.Index, AppliedTerm: j.applied.Term}
	request.TermEnds = j.applied.TermEnds[max(len(j.applied.TermEnds)-maxJoinTermEndCount, 0):]
	mayHaveMoved := !j.applied.HasMember(j.id) || now-j.lastLeaderContact >= timing.LeaderSearchTimeout
	view := j.getView()
	for _, node := range view.ListPeerNodes(j.applied.Voters, mayHaveMoved) {
		j.env.Send(node, request)
	}
}

func (r *Replica) receiveJoinRequest(request *wire.JoinRequest) {
	if !r.isRaftLeader() || r.applied.HasMember(request.From) {
		return
	}
	r.members.recordJoinRequest(request.From)
	if !r.IsLeading() || len(r.members.placement) == 0 {
		return
	}
	isValid, effects := r.recovery.VerifyJoinRequest(new(r.getView()), request)
	r.applyEffects(effects)
	switch {
	case !isValid:
	case r.members.isPlaced(request.From):
		r.members.applicant = request.From
	case !slices.ContainsFunc(r.writes, func(write pendingWrite) bool { return write.commitsMembership }):
		r.env.Send(kv.NodeOfReplica(request.From), &wire.Removal{
			Shard: request.Shard, To: request.From, Term: r.Term(), LastIndex: r.last.Index, Applied: r.AppliedPosition(),
		})
	}
}

func (r *Replica) receiveRemoval(from kv.NodeID, removal *wire.Removal) {
	if removal.Diverged {
		isObeyed, effects := r.recovery.ReceiveRebuildOrder(new(r.getView()), from, removal)
		if r.applyEffects(effects); isObeyed {
			r.env.Logger().Warn("the replica has diverged from its group and is rebuilt", "group", r.group, "order", removal)
		}
		return
	}
	if removal.Term >= r.Term() && !r.hasLiveLeader() && len(r.members.placement) > 0 && !r.members.isPlaced(r.id) && r.mayDiscard(from, removal.Applied) {
		r.joining.removedAt = recovery.EntryID{Term: removal.Term, Index: removal.LastIndex}
	}
}
