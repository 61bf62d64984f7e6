package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/wal"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const snapshotRequestInterval = 200 * time.Millisecond

// lifecycle creates, refills and deletes the node's control replica. A new
// replica always starts from a snapshot, because the state before the group's
// first entry depends on a configuration file that may have changed since.
type lifecycle struct {
	// isChanging is set while log writes that open or delete the replica are in flight.
	isChanging  bool
	nextRequest time.Duration
}

// restoreGroup opens the control replica at startup. If its log is unusable, the
// replica rejoins under a new ID.
func (a *Agent) restoreGroup() error {
	err := a.openGroup()
	_, isCorrupt := errors.AsType[*wal.CorruptionError](err)
	if len(a.state.Control.Nodes) == 1 || !isCorrupt && !errors.Is(err, multiraft.ErrLogGap) {
		return err
	}
	a.env.Logger().Error("the control group's log is unusable; it will be repaired from the other replicas", "error", err)
	a.deleteGroup()
	return nil
}

func (a *Agent) followPlacement() {
	if a.group != nil && a.group.replica.IsRemoved() {
		a.env.Logger().Info("deleting the control replica, which has moved to another node")
		a.deleteGroup()
	}
	if source := a.findSnapshotSource(); source != 0 && a.env.Now() >= a.lifecycle.nextRequest {
		a.lifecycle.nextRequest = a.env.Now() + snapshotRequestInterval
		a.env.Send(source, &wire.ControlSnapshotRequest{})
	}
}

// findSnapshotSource returns zero unless this node needs a snapshot and knows where to get it.
func (a *Agent) findSnapshotSource() kv.NodeID {
	if a.group != nil {
		if source, isNeeded := a.group.replica.GetSnapshotSource(); isNeeded {
			return source
		}
		return 0
	}
	if a.lifecycle.isChanging || !slices.Contains(a.state.Control.Nodes, uint32(a.config.Self)) {
		return 0
	}
	return a.getControlLeader()
}

func (a *Agent) sendSnapshot(to kv.NodeID) {
	if a.group == nil {
		return
	}
	machine, position := a.group.machine, a.group.replica.AppliedPosition()
	a.group.replica.HoldLog(to, position.Index)
	a.env.Send(to, &wire.ControlSnapshot{Position: position, State: machine.State, EpochCeiling: machine.EpochCeiling, Cut: machine.Cut})
}

func (a *Agent) installSnapshot(snapshot *wire.ControlSnapshot) {
	isNew := a.group == nil
	if a.findSnapshotSource() == 0 || snapshot.State.GetSite() != a.state.Site || snapshot.Position == nil ||
		!isNew && snapshot.Position.Index <= a.group.replica.AppliedPosition().Index {
		return
	}
	a.closeGroup()
	a.log.Append(wal.Batch{Metadata: []wal.Metadata{encodeSnapshot(snapshotKey, snapshot.CloneVT())}}, nil)
	if isNew {
		a.host.CreateReplica(kv.ControlGroup, a.reopenGroup)
	} else {
		a.host.WaitForWrites(a.reopenGroup)
	}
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
