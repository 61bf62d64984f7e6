package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const snapshotRequestInterval = 200 * time.Millisecond

// lifecycle creates, refills and deletes the node's control replica. A new
// replica has an empty log, which no leader can continue, so it always gets a snapshot.
type lifecycle struct {
	// isChanging is set while log writes that open or delete the replica are in flight.
	isChanging  bool
	nextRequest time.Duration
	// orderExpiry is when an operator's order to recover the group ends.
	orderExpiry time.Duration
	// restartGrant gives a site without any disk its first state version.
	restartGrant multiraft.TermGrant
}

// restoreGroup opens the control replica at startup. If its log is unusable, the
// replica rejoins under a new ID.
func (a *Agent) restoreGroup() error {
	err := a.openGroup()
	unusable, isUnusable := errors.AsType[multiraft.UnusableLogError](err)
	if !isUnusable || unusable.IsSoleVoter && !isStandby(a.state) || len(a.state.Control.Nodes) == 1 {
		return err
	}
	a.env.Logger().Error("the control group's log is unusable; it will be repaired from the other replicas", "error", err)
	a.deleteGroup()
	return nil
}

func (a *Agent) followPlacement() {
	switch {
	case a.group == nil:
		if a.hasState && slices.Contains(a.state.Control.Nodes, uint32(a.config.Self)) {
			a.createGroup()
		}
	case a.group.replica.IsRemoved():
		a.env.Logger().Info("deleting the control replica, which has moved to another node")
		a.deleteGroup()
	case a.env.Now() >= a.lifecycle.nextRequest:
		if source, isNeeded := a.group.replica.Snapshot.GetSource(); isNeeded {
			a.lifecycle.nextRequest = a.env.Now() + snapshotRequestInterval
			a.env.Send(source, &wire.ControlSnapshotRequest{})
		}
	}
}

func (a *Agent) createGroup() {
	if !a.lifecycle.isChanging {
		a.replaceSnapshot(&wire.ControlSnapshot{State: a.state})
		a.host.CreateReplica(kv.ControlGroup, a.reopenGroup)
	}
}

func (a *Agent) sendSnapshot(to kv.NodeID) {
	if a.group == nil {
		return
	}
	machine, position := a.group.machine, a.group.replica.AppliedPosition()
	a.group.replica.Supervisor.HoldLog(to, position.Index)
	a.env.Send(to, &wire.ControlSnapshot{Position: position, State: machine.State, EpochCeiling: machine.EpochCeiling, Cut: machine.Cut})
}

func (a *Agent) installSnapshot(from kv.NodeID, snapshot *wire.ControlSnapshot) {
	if a.group == nil || snapshot.State.GetSite() != a.state.Site || snapshot.Position.GetIndex() <= a.group.replica.AppliedPosition().Index {
		return
	}
	if _, isNeeded := a.group.replica.Snapshot.GetSource(); isNeeded && a.group.replica.Snapshot.MayInstall(from, snapshot.Position) {
		a.replaceSnapshot(snapshot.CloneVT())
		a.host.WaitForWrites(a.reopenGroup)
	}
}

// replaceSnapshot closes the replica, and logs the snapshot that it will be opened from.
func (a *Agent) replaceSnapshot(snapshot *wire.ControlSnapshot) {
	a.closeGroup()
	a.log.Append(wal.Batch{Metadata: []wal.Metadata{encodeSnapshot(snapshotKey, snapshot)}}, nil)
}

// closeGroup begins a change of the replica.
func (a *Agent) closeGroup() {
	if a.group != nil {
		a.host.CloseReplica(a.group.replica)
	}
	a.group, a.lifecycle.isChanging = nil, true
}

func (a *Agent) reopenGroup() {
	a.lifecycle.isChanging = false
	if err := a.openGroup(); err != nil {
		a.env.Fail(fmt.Errorf("open the control replica: %w", err))
	}
}

func (a *Agent) deleteGroup() {
	a.closeGroup()
	a.host.DeleteReplica(kv.ControlGroup, func() { a.lifecycle.isChanging = false })
}
