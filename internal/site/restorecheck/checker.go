// Package restorecheck tracks which disks of a site were copied or restored, and have not been checked since.
//
// Invariants:
//   - A node's mark is in its log, and ends only under a confirmed site state.
//   - Peers check a restored disk only if every majority of its groups includes a trusted one. The control group counts like a shard.
//   - An empty disk that is filled from a restored majority inherits the mark.
//   - A standby's empty disk is trusted only once its control group is.
//   - A restored replica that its group has removed counts as an empty one.
package restorecheck

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const (
	// uncheckedRestoreKey is the log metadata that holds marks.isMarked.
	uncheckedRestoreKey = "control/unchecked-restore"
	// restoredMajorityKey holds marks.hasRestoredMajority.
	restoredMajorityKey = "control/restored-majority"
	// uncheckedReplacementKey holds marks.isReplacement.
	uncheckedReplacementKey = "control/unchecked-replacement"
)

// MarkRestored returns the batch that makes a node distrust log, until its peers and the
// standby have checked it. The batch must be durable before the node starts.
func MarkRestored(log wal.Log) wal.Batch {
	batch := multiraft.MarkRestored(log)
	batch.Metadata = append(batch.Metadata, wal.Metadata{Key: uncheckedRestoreKey, Value: []byte{1}})
	for _, group := range listStoredGroups(log) {
		batch.Metadata = append(batch.Metadata, multiraft.MarkUnresumed(kv.ShardID(group)))
	}
	batch.Metadata = append(batch.Metadata, observer.MarkRestored()...)
	return batch
}

// HasRestoreMark reports whether log has the batch of MarkRestored, and has not been checked since.
func HasRestoreMark(log wal.Log) bool { return log.GetMetadata(uncheckedRestoreKey) != nil }

// marks is what a node stores and announces about its own disk.
type marks struct {
	// isMarked means that the disk was restored, and has not been checked.
	isMarked bool
	// hasRestoredMajority means that isMarked is set, and that IsRestoredShard has held for one of the node's groups since.
	hasRestoredMajority bool
	// isReplacement means that the node started on an empty disk, which it may fill from unchecked restored disks.
	isReplacement bool
}

// Checker is a node's knowledge of the restored disks of its site.
type Checker struct {
	log       wal.Log
	peers     *detector.Detector
	self      kv.NodeID
	processID uint64

	own marks
	// stateVersion is that of the last UpdateMarks.
	stateVersion uint64
	// unresumedShards is as in wire.Heartbeat. It only shrinks, and is replaced, never modified.
	unresumedShards []uint32
	// isCatchingUp is as in detector.RestoreStatus.
	isCatchingUp bool
	// isSiteHeld means that the site is a primary with a restored group, which only the standby can check.
	isSiteHeld bool
}

// NewChecker loads the marks of node self from log. isDiskEmpty means that log has no site state.
func NewChecker(log wal.Log, peers *detector.Detector, self kv.NodeID, processID uint64, isDiskEmpty bool) *Checker {
	isMarked := log.GetMetadata(uncheckedRestoreKey) != nil
	c := &Checker{log: log, peers: peers, self: self, processID: processID, own: marks{
		isMarked:            isMarked,
		hasRestoredMajority: isMarked && log.GetMetadata(restoredMajorityKey) != nil,
		isReplacement:       isDiskEmpty || log.GetMetadata(uncheckedReplacementKey) != nil,
	}}
	c.unresumedShards = filterUnresumed(log, listStoredGroups(log))
	return c
}

// IsMarked reports whether this node's disk was restored, and has not been checked.
func (c *Checker) IsMarked() bool { return c.own.isMarked }

// GetStatus returns the input of the failure detector's verdict.
func (c *Checker) GetStatus() detector.RestoreStatus {
	return detector.RestoreStatus{IsUnchecked: c.own.isMarked || c.isSiteHeld, IsCatchingUp: c.isCatchingUp}
}

// MarkReplacement records that this node's disk has replaced another one.
func (c *Checker) MarkReplacement() {
	c.own.isReplacement = true
	c.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: uncheckedReplacementKey, Value: []byte{1}}}}, nil)
}

// AddMarks sets the fields of heartbeat that a peer's Checker reads.
func (c *Checker) AddMarks(heartbeat *wire.Heartbeat, state *wire.SiteState) {
	heartbeat.HasUncheckedRestore, heartbeat.HasRestoredMajority = c.own.isMarked, c.own.hasRestoredMajority
	heartbeat.HasUncheckedReplacement = c.own.isReplacement
	if c.tracksUnresumedShards(state) {
		heartbeat.UnresumedShards = c.unresumedShards
	}
}

// findMarks returns the marks of node. isKnown is false before its first heartbeat.
func (c *Checker) findMarks(node kv.NodeID) (_ marks, isKnown bool) {
	if node == c.self {
		return c.own, true
	}
	last := c.peers.GetHeartbeat(node)
	// An initialized node votes at once, but marks itself only when it adopts the site's state.
	mayBeReinitialized := last.GetStateVersion() == wire.InitialStateVersion && c.stateVersion > wire.InitialStateVersion
	return marks{last.GetHasUncheckedRestore(), last.GetHasRestoredMajority(), last.GetHasUncheckedReplacement() || mayBeReinitialized}, last != nil
}

// IsReplacement reports whether node has started on an empty disk, and is not trusted yet.
func (c *Checker) IsReplacement(node kv.NodeID) bool {
	disk, _ := c.findMarks(node)
	return disk.isReplacement
}

// HasUncheckedDisk reports whether node is known to run on a restored disk or a replacement that is not trusted yet.
func (c *Checker) HasUncheckedDisk(node kv.NodeID) bool {
	disk, _ := c.findMarks(node)
	return disk.isMarked || disk.isReplacement
}

// IsRestoredShard reports whether most replicas of shard are on unchecked restored disks.
// It may then lack commits that the other shards have.
func (c *Checker) IsRestoredShard(shard *wire.Placement) bool {
	return c.hasUncheckedVoters(shard, func(node kv.NodeID) bool {
		disk, _ := c.findMarks(node)
		return disk.isMarked
	})
}

// hasUncheckedVoters reports whether some set of voters that shard may have includes a node for which isMarked holds, and has a majority of
// unchecked disks. Those include replacements and, if a voter has seen a restored majority, the nodes that this process has never heard from.
func (c *Checker) hasUncheckedVoters(shard *wire.Placement, isMarked func(kv.NodeID) bool) bool {
	return slices.ContainsFunc(shard.ListPossibleVoters(), func(voters []uint32) bool {
		witnessCount := placement.CountMatchingNodes(voters, func(node kv.NodeID) bool {
			disk, _ := c.findMarks(node)
			return disk.hasRestoredMajority
		})
		uncheckedCount := placement.CountMatchingNodes(voters, func(node kv.NodeID) bool {
			disk, isKnown := c.findMarks(node)
			return isMarked(node) || disk.isReplacement || !isKnown && witnessCount > 0
		})
		return uncheckedCount > len(voters)/2 && placement.CountMatchingNodes(voters, isMarked) > 0
	})
}

// canPeersCheck reports whether every majority of each of this node's groups, other than exemptGroups, includes a live node whose disk is trusted.
func (c *Checker) canPeersCheck(state *wire.SiteState, exemptGroups []uint32) bool {
	isUnproven := func(node kv.NodeID) bool {
		return c.peers.GetHeartbeat(node) == nil || c.peers.IsDead(node) || c.HasUncheckedDisk(node)
	}
	return !c.hasLocalGroup(state, func(index uint32, shard *wire.Placement) bool {
		return !slices.Contains(exemptGroups, index) && placement.IsMajority(shard, isUnproven)
	})
}

// hasMatchingGroup reports whether matches holds for the control group or a shard of state. index is the group's kv.ShardID.
func hasMatchingGroup(state *wire.SiteState, matches func(index uint32, group *wire.Placement) bool) bool {
	for index, shard := range state.Shards {
		if matches(uint32(index), shard) {
			return true
		}
	}
	return matches(uint32(kv.ControlGroup), state.Control)
}

// hasLocalGroup is hasMatchingGroup for the groups that may have a replica on this node.
func (c *Checker) hasLocalGroup(state *wire.SiteState, matches func(index uint32, group *wire.Placement) bool) bool {
	return hasMatchingGroup(state, func(index uint32, group *wire.Placement) bool {
		return slices.Contains(group.ListPossibleHosts(), uint32(c.self)) && matches(index, group)
	})
}

// maybeRecordRestoredMajority keeps a restored group unchecked across restarts and disk replacements.
// A replacement inherits the mark, because its replica is a copy of the restored ones.
// Until one of those has resumed as a voter, the shard has lost nothing, and their own marks hold the site.
func (c *Checker) maybeRecordRestoredMajority(state *wire.SiteState) {
	if c.own.hasRestoredMajority || !c.own.isMarked && !c.own.isReplacement {
		return
	}
	hasResumedOnRestoredDisks := func(index uint32, shard *wire.Placement) bool {
		return c.IsRestoredShard(shard) && c.mayHaveResumedVoter(index, shard)
	}
	if c.hasLocalGroup(state, hasResumedOnRestoredDisks) {
		c.own = marks{isMarked: true, hasRestoredMajority: true}
		c.log.Append(wal.Batch{Metadata: []wal.Metadata{
			{Key: uncheckedRestoreKey, Value: []byte{1}}, {Key: restoredMajorityKey, Value: []byte{1}}, {Key: uncheckedReplacementKey},
		}}, nil)
	}
}

// maybeClearReplacementMark trusts a replacement once none of its groups would be restored even if every silent node had the mark.
func (c *Checker) maybeClearReplacementMark(state *wire.SiteState) {
	if !c.own.isReplacement {
		return
	}
	mayBeMarked := func(node kv.NodeID) bool {
		disk, _ := c.findMarks(node)
		return disk.isMarked || !c.peers.HasAnswered(node)
	}
	// Beside a restored control group, it must not grant leases in place of its predecessor, with which the originals may be promoted.
	if state.Mode.Role.IsStandby() && c.hasUncheckedVoters(state.Control, mayBeMarked) {
		return
	}
	if !c.hasLocalGroup(state, func(_ uint32, group *wire.Placement) bool { return c.hasUncheckedVoters(group, mayBeMarked) }) {
		c.own.isReplacement = false
		c.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: uncheckedReplacementKey}}}, nil)
	}
}

// IsWaived reports whether an operator has waived the check of processIDs.
func IsWaived(state *wire.SiteState, processIDs []uint64) bool {
	return state.Mode.Role == wire.Role_ROLE_PRIMARY && !state.IsLimitEnforced() && failover.IsRestoreWaived(state.WaivedProcessIds, processIDs)
}

// FindRestoredGroups returns the groups of state for which IsRestoredShard holds.
func (c *Checker) FindRestoredGroups(state *wire.SiteState) (groups failover.RestoredGroups) {
	if !c.own.isMarked && !c.peers.HasMatchingPeer(func(_ kv.NodeID, last *wire.Heartbeat) bool { return last.GetHasUncheckedRestore() }) {
		return groups
	}
	for _, shard := range state.Shards {
		if c.IsRestoredShard(shard) {
			groups.ShardCount++
		}
	}
	groups.HasControlGroup = c.IsRestoredShard(state.Control)
	return groups
}

// ListRestoredProcessIDs returns the site's processes whose last known state has the mark of a restored disk.
func (c *Checker) ListRestoredProcessIDs() (ids []uint64) {
	if c.own.isMarked {
		ids = append(ids, c.processID)
	}
	for _, last := range c.peers.ListPeers {
		if last.GetHasUncheckedRestore() {
			ids = append(ids, last.GetSettings().GetProcessId())
		}
	}
	return ids
}

// Evidence is what the control agent knows beyond heartbeats.
type Evidence struct {
	// HasState is false while the state is only the initial one of an empty disk.
	HasState bool
	// IsStateConfirmed means that the node knows a control leader, and no live peer has a newer state.
	IsStateConfirmed bool
	// IsCheckedByOtherSite is called only while the node's disk is marked.
	IsCheckedByOtherSite func() bool
}

// UpdateMarks lets a restored node serve clients once it has caught up with trusted peers, or the other site has checked it.
// The cut that a running node remembers proves nothing about a restored shard. It reports whether peers must be told at once.
func (c *Checker) UpdateMarks(state *wire.SiteState, evidence Evidence) bool {
	previous := *c
	c.stateVersion = state.Version
	// A replica that resumes and catches up between these two reads must not pass for a removed one.
	hasSuspectReplica := c.own.isMarked && multiraft.HasSuspectReplica(c.log)
	c.updateUnresumedShards(state)
	if evidence.IsStateConfirmed {
		c.maybeClearReplacementMark(state)
	}
	if evidence.HasState {
		c.maybeRecordRestoredMajority(state)
	}
	// The state on a restored disk may have an earlier role, or a limit that is no longer lifted.
	if c.own.isMarked && evidence.IsStateConfirmed {
		canPeersCheck := c.canPeersCheck(state, nil)
		c.own.isMarked = !evidence.IsCheckedByOtherSite() && (!canPeersCheck || hasSuspectReplica)
		if c.own.isMarked && !hasSuspectReplica && c.isEquivalentToEmptyDisk(state) {
			c.own.isMarked = false
			c.MarkReplacement()
		}
		if c.isCatchingUp = c.own.isMarked && canPeersCheck; !c.own.isMarked {
			c.own.hasRestoredMajority = false
			c.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: uncheckedRestoreKey}, {Key: restoredMajorityKey}}}, nil)
		}
	}
	c.isSiteHeld = !state.Mode.Role.IsStandby() && !c.FindRestoredGroups(state).IsEmpty() && !IsWaived(state, c.ListRestoredProcessIDs())
	return c.own != previous.own || c.GetStatus() != previous.GetStatus() || c.isSiteHeld != previous.isSiteHeld ||
		len(c.unresumedShards) != len(previous.unresumedShards)
}
