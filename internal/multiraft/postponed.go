package multiraft

import (
	"iter"
	"slices"
)

// No commit waits for a follower to apply an entry. Its entries therefore collect for a few ticks, and its
// state enters the CPU cache once for all of them. To the protocol, that is a commit index that arrives
// later. See journal/cpu-per-commit.md.
const (
	applyIntervalTicks = 4
	// maxPostponedBytes bounds the pause of the loop, and the work of a new leader.
	maxPostponedBytes = 64 << 10
)

// postponedApplies describes a follower's committed entries that are not applied.
type postponedApplies struct {
	// lastIndex is the applied index if there are none.
	lastIndex uint64
	byteCount int
}

func (r *Replica) hasPostponedEntries() bool { return r.postponed.lastIndex > r.applied.Index }

// applyOrPostpone takes the entries up to lastIndex, which are committed and durable.
func (r *Replica) applyOrPostpone(lastIndex uint64) {
	first := r.postponed.lastIndex + 1
	if lastIndex < first {
		return
	}
	if r.postponed.lastIndex = lastIndex; r.isRaftLeader() {
		r.applyPostponed()
		return
	}
	changesMembership := false
	for index := first; index <= lastIndex; index++ {
		entry := r.raft.GetUnappliedEntry(index)
		r.postponed.byteCount += len(entry.Data)
		changesMembership = changesMembership || isMembershipChange(entry)
	}
	// Elections depend on the applied membership.
	if changesMembership || r.postponed.byteCount >= maxPostponedBytes {
		r.shared.due = append(r.shared.due, r)
	}
}

func (r *Replica) applyPostponed() {
	if r.postponed.byteCount = 0; !r.isClosed {
		r.applyEntries(r.postponed.lastIndex)
	}
}

// ApplyPostponedEntries applies the committed entries of a follower now. The state machine must not call it.
func (r *Replica) ApplyPostponedEntries() {
	// A new leader may now lead, and a follower delegate.
	if r.hasPostponedEntries() && r.tail == nil {
		r.markDirty()
	}
	r.applyPostponed()
}

// ApplySoleVoterEntries follows ApplyPostponedEntries. If the replica is its group's only voter, it applies the durable entries up to the next
// membership change. They are committed, but the commit index is logged lazily, so a restart omits them until an election. The caller must then close the replica.
func (r *Replica) ApplySoleVoterEntries() {
	if !slices.Equal(r.applied.Voters, []uint64{r.id}) {
		return
	}
	lastIndex := r.applied.Index
	for lastIndex < r.log.last && !isMembershipChange(r.raft.GetUnappliedEntry(lastIndex+1)) {
		lastIndex++
	}
	r.applyEntries(lastIndex)
}

func (h *Host) tickPostponed() {
	h.tickCount++
	stride := applyIntervalTicks * h.intervalScale
	for r := range h.listReplicasInTurn(stride) {
		r.absorbDurableEntries()
	}
	if h.hasLargeTail.Swap(false) {
		for _, r := range h.replicas {
			if r.tail != nil && r.tail.isLarge() {
				r.absorbDurableEntries()
			}
		}
	}
	h.scheduleApplies(stride)
}

// listReplicasInTurn iterates over one in stride replicas, and over others in the next tick.
func (h *Host) listReplicasInTurn(stride int) iter.Seq[*Replica] {
	return func(yield func(*Replica) bool) {
		replicas := h.replicas
		for index := h.tickCount % stride; index < len(replicas); index += stride {
			if !yield(replicas[index]) {
				return
			}
		}
	}
}

// scheduleApplies makes the postponed entries of one in stride replicas due, of others in each tick. It returns HasDueEntries.
func (h *Host) scheduleApplies(stride int) bool {
	for r := range h.listReplicasInTurn(stride) {
		if r.hasPostponedEntries() {
			h.due = append(h.due, r)
		}
	}
	return h.HasDueEntries()
}

// HasDueEntries reports whether FlushUrgent has left work for FlushDue.
func (h *Host) HasDueEntries() bool { return len(h.due) > 0 }

// FlushDue is FlushUrgent, and also applies the entries of followers that can wait no longer.
func (h *Host) FlushDue() {
	for h.FlushUrgent(); h.HasDueEntries(); h.FlushUrgent() {
		for _, r := range h.due {
			r.ApplyPostponedEntries()
		}
		clear(h.due)
		h.due = h.due[:0]
	}
}
