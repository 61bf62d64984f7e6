package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// lifecycle creates, refills and deletes the node's control replica. A new
// replica has an empty log, which no leader can continue, so it always gets a snapshot.
type lifecycle struct {
	*nodeView
	log      wal.Log
	host     *multiraft.Host
	observer groupObserver

	// group is nil on a node without a replica of the control group.
	group *group
	// isChanging is set while log writes that open or delete the replica are in flight.
	isChanging  bool
	nextRequest time.Duration
	// orderExpiry is when an operator's order to recover the group ends.
	orderExpiry time.Duration
	// mustKeepCut means that the order precedes a removal without --force.
	mustKeepCut bool
	// restartGrant gives a site without any disk its first state version.
	restartGrant multiraft.TermGrant
}

// restoreGroup opens the control replica at startup. If its log is unusable, the
// replica rejoins under a new ID.
func (c *lifecycle) restoreGroup() error {
	err := c.openGroup()
	unusable, isUnusable := errors.AsType[multiraft.UnusableLogError](err)
	switch isPlacedOnOneNode := len(c.state.Control.Nodes) == 1; {
	case !isUnusable || isPlacedOnOneNode && len(c.state.ListMembers(true)) <= 1:
		return err
	case isPlacedOnOneNode || unusable.IsSoleVoter && !isStandby(c.state):
		// The group may have grown since the snapshot. isChanging keeps createGroup from replacing the log.
		c.env.Logger().Warn("the control group's log is unusable; it is kept until another node leads the group", "error", err)
		c.isChanging = true
		c.host.WaitForOtherLeader(kv.ControlGroup, func(isFound bool) { c.dropUnusableLog(err, isFound) })
	default:
		c.dropUnusableLog(err, true)
	}
	return nil
}

// dropUnusableLog stops the node unless hasOtherCopy.
func (c *lifecycle) dropUnusableLog(cause error, hasOtherCopy bool) {
	if !hasOtherCopy {
		c.env.Fail(fmt.Errorf("open the control group, which has no other replica: %w", cause))
		return
	}
	c.env.Logger().Error("the control group's log is unusable; it will be repaired from the other replicas", "error", cause)
	c.deleteGroup()
}

func (c *lifecycle) followPlacement() {
	switch {
	case c.group == nil:
		if c.hasState && slices.Contains(c.state.Control.Nodes, uint32(c.config.Self)) {
			c.createGroup()
		}
	case c.group.replica.IsRemoved(), c.isOrphanedStandby():
		c.env.Logger().Info("deleting the control replica, which has moved to another node")
		c.deleteGroup()
	case c.env.Now() >= c.nextRequest:
		if source, isNeeded := c.group.replica.Snapshot.GetSource(); isNeeded {
			c.nextRequest = c.env.Now() + timing.ControlSnapshotInterval
			c.env.Send(source, &wire.ControlSnapshotRequest{})
		}
	}
}

// isOrphanedStandby reports whether the node has been removed without its control replica, which is a standby's and
// so has issued no epochs. With other such replicas, it could form a majority of the voters that it remembers.
func (c *lifecycle) isOrphanedStandby() bool {
	return c.state.IsRemoved(c.config.Self) && isStandby(c.group.machine.State)
}

func (c *lifecycle) createGroup() {
	if !c.isChanging {
		c.replaceSnapshot(&wire.ControlSnapshot{State: c.state})
		c.host.CreateReplica(kv.ControlGroup, c.reopenGroup)
	}
}

func (c *lifecycle) sendSnapshot(to kv.NodeID) {
	if c.group == nil {
		return
	}
	machine, position := c.group.machine, c.group.replica.AppliedPosition()
	c.group.replica.Supervisor.HoldLog(to, position.Index)
	c.env.Send(to, &wire.ControlSnapshot{Position: position, State: machine.State, EpochCeiling: machine.EpochCeiling, Cut: machine.Cut, CutProof: machine.CutProof.CloneVT()})
}

func (c *lifecycle) installSnapshot(from kv.NodeID, snapshot *wire.ControlSnapshot) {
	if c.group == nil || snapshot.State.GetSite() != c.state.Site || snapshot.Position.GetIndex() <= c.group.replica.AppliedPosition().Index {
		return
	}
	if _, isNeeded := c.group.replica.Snapshot.GetSource(); isNeeded && c.group.replica.Snapshot.MayInstall(from, snapshot.Position) {
		c.replaceSnapshot(snapshot.CloneVT())
		c.host.WaitForWrites(c.reopenGroup)
	}
}

// replaceSnapshot closes the replica, and logs the snapshot that it will be opened from.
func (c *lifecycle) replaceSnapshot(snapshot *wire.ControlSnapshot) {
	c.closeGroup()
	c.log.Append(wal.Batch{Metadata: []wal.Metadata{encodeSnapshot(snapshotKey, snapshot)}}, nil)
}

// closeGroup begins a change of the replica.
func (c *lifecycle) closeGroup() {
	if c.group != nil {
		c.host.CloseReplica(c.group.replica)
		c.group.isClosed = true
	}
	c.group, c.isChanging = nil, true
}

func (c *lifecycle) reopenGroup() {
	c.isChanging = false
	if err := c.openGroup(); err != nil {
		c.env.Fail(fmt.Errorf("open the control replica: %w", err))
	}
}

func (c *lifecycle) deleteGroup() {
	c.closeGroup()
	c.host.DeleteReplica(kv.ControlGroup, func() { c.isChanging = false })
}

// openGroup starts the control replica that the log holds.
func (c *lifecycle) openGroup() error {
	snapshot, err := loadSnapshot(c.log, snapshotKey)
	if err != nil {
		return err
	}
	if snapshot == nil {
		return fmt.Errorf("the log has c replica of the control group but no metadata %q", snapshotKey)
	}
	g := &group{env: c.env, log: c.log, observer: c.observer, machine: snapshot}
	if g.replica, err = c.host.OpenReplica(kv.ControlGroup, snapshot.Position, g); err != nil {
		return err
	}
	g.replica.SetPlacement(c.state.Control.Nodes)
	g.replica.Supervisor.ReleaseLog(snapshot.Position.GetIndex())
	c.group = g
	c.observer.adoptState(snapshot.State)
	return nil
}
