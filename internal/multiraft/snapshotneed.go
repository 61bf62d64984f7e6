package multiraft

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// SnapshotNeed is the part of a Replica that knows whether it has fallen behind the start of its leader's log.
type SnapshotNeed struct {
	env actor.Env
	// applied is the replica's position, which the replica updates.
	applied    *wire.LogPosition
	truncation truncationNotice
	// MayHoldLastCopy, unless it is nil, reports whether the state machine has commits that no snapshot may replace without an export.
	MayHoldLastCopy func() bool
}

// truncationNotice says that the log of the leader on node starts after this replica's ends.
type truncationNotice struct {
	node   kv.NodeID
	expiry time.Duration
	// mayReplaceHistory means that the leader does not count this replica as a voter.
	mayReplaceHistory bool
	// committedByOthers is an entry of its own term that the leader has committed beyond the end of this replica's log, or zero.
	committedByOthers recovery.EntryID
}

// GetSource returns the node to fetch a snapshot from, or false if the
// leader's log suffices. To install one, make it durable, close the replica,
// call WaitForWrites, and open the replica at the snapshot's position.
func (n *SnapshotNeed) GetSource() (kv.NodeID, bool) {
	return n.truncation.node, n.env.Now() < n.truncation.expiry
}

// IsNeededAsVoter reports whether the leader whose snapshot the replica needs counts it as a voter.
// That leader may be unable to commit until then, and MayInstall compares its history.
func (n *SnapshotNeed) IsNeededAsVoter() bool {
	_, isNeeded := n.GetSource()
	return isNeeded && !n.truncation.mayReplaceHistory
}

// MayDiscardLog reports whether the replica needs a snapshot, and its group has had a majority without it in the leader's term.
// Until then, the group may need its entries.
func (n *SnapshotNeed) MayDiscardLog() bool {
	_, isNeeded := n.GetSource()
	return isNeeded && (n.truncation.mayReplaceHistory || n.truncation.committedByOthers.Term != 0)
}

// MayInstall is false if the snapshot of source at position would replace entries that this voter has committed.
func (n *SnapshotNeed) MayInstall(source kv.NodeID, position *wire.LogPosition) bool {
	leader, isNeeded := n.GetSource()
	return isNeeded && source == leader && n.truncation.mayReplaceHistory || !recovery.AreDivergent(n.applied, position)
}
