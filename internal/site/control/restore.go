package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const (
	// uncheckedRestoreKey is the log metadata that holds restoreCheck.isMarked.
	uncheckedRestoreKey = "control/unchecked-restore"
	// restoredMajorityKey holds restoreCheck.hasRestoredMajority.
	restoredMajorityKey = "control/restored-majority"
	// uncheckedReplacementKey holds restoreCheck.isReplacement.
	uncheckedReplacementKey = "control/unchecked-replacement"
)

// MarkRestored returns the batch that makes a node distrust log, until its peers and the
// standby have checked it. The batch must be durable before the node starts.
func MarkRestored(log wal.Log) wal.Batch {
	batch := multiraft.MarkRestored(log)
	batch.Metadata = append(batch.Metadata, wal.Metadata{Key: uncheckedRestoreKey, Value: []byte{1}})
	batch.Metadata = append(batch.Metadata, observer.MarkRestored()...)
	return batch
}

func (a *Agent) loadRestoreMark() {
	isMarked := a.log.GetMetadata(uncheckedRestoreKey) != nil
	a.detector.restore.isMarked, a.detector.hasUncheckedRestore, a.detector.liveness.HasUncheckedRestore = isMarked, isMarked, isMarked
	a.detector.restore.hasRestoredMajority = isMarked && a.log.GetMetadata(restoredMajorityKey) != nil
	a.detector.restore.isReplacement = !a.hasState || a.log.GetMetadata(uncheckedReplacementKey) != nil
}

// maybeMarkReplacement precedes the adoption of next. It marks an empty disk, or a reinitialized one in a site that has run without it.
func (a *Agent) maybeMarkReplacement(next *wire.SiteState) {
	isReinitialized := a.state.Version == a.config.InitialState.Version && next.HasStartedShards && next.Version > a.state.Version+1
	if a.hasState && !isReinitialized {
		return
	}
	a.detector.restore.isReplacement = true
	a.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: uncheckedReplacementKey, Value: []byte{1}}}}, nil)
}

// restoreCheck is a node's knowledge of the restored disks of its site.
type restoreCheck struct {
	// isMarked means that this node's disk was restored, and has not been checked.
	isMarked bool
	// hasRestoredMajority means that isMarked is set, and that isRestoredShard has held for one of this node's shards since.
	hasRestoredMajority bool
	// isReplacement means that this node started on an empty disk, which it may fill from unchecked restored disks.
	isReplacement bool
	// isCatchingUp means that its peers can check it, and it leaves the leaderships to them until they have.
	isCatchingUp bool
	// isSiteHeld means that the site is a primary with a restored shard, which only the standby can check.
	isSiteHeld bool
}

// isRestoredShard reports whether most replicas of shard are on unchecked restored disks.
// It may then lack commits that the other shards have.
func (d *detector) isRestoredShard(shard *wire.Placement) bool {
	return d.hasUncheckedVoters(shard, func(node kv.NodeID) bool {
		check, _ := d.findRestoreCheck(node)
		return check.isMarked
	})
}

// hasUncheckedVoters reports whether some set of voters that shard may have includes a node for which isMarked holds, and has a majority of
// unchecked disks. Those include replacements and, if a voter has seen a restored majority, the nodes that this process has never heard from.
func (d *detector) hasUncheckedVoters(shard *wire.Placement, isMarked func(kv.NodeID) bool) bool {
	return slices.ContainsFunc(shard.ListPossibleVoters(), func(voters []uint32) bool {
		witnessCount := countMatchingNodes(voters, func(node kv.NodeID) bool {
			check, _ := d.findRestoreCheck(node)
			return check.hasRestoredMajority
		})
		uncheckedCount := countMatchingNodes(voters, func(node kv.NodeID) bool {
			check, isKnown := d.findRestoreCheck(node)
			return isMarked(node) || check.isReplacement || !isKnown && witnessCount > 0
		})
		return uncheckedCount > len(voters)/2 && countMatchingNodes(voters, isMarked) > 0
	})
}

// findRestoreCheck returns the durable fields of node's restoreCheck. isKnown is false before its first heartbeat.
func (d *detector) findRestoreCheck(node kv.NodeID) (check restoreCheck, isKnown bool) {
	if node == d.self {
		return d.restore, true
	}
	p := d.findPeer(node)
	if p == nil || p.last == nil {
		return restoreCheck{}, false
	}
	return restoreCheck{isMarked: p.last.HasUncheckedRestore, hasRestoredMajority: p.last.HasRestoredMajority, isReplacement: p.last.HasUncheckedReplacement}, true
}

// canPeersCheck reports whether every majority of each of this node's shards includes a live node whose disk is trusted.
func (a *Agent) canPeersCheck() bool {
	isUnproven := func(node kv.NodeID) bool {
		p := a.detector.findPeer(node)
		return p == nil || !a.hasAnswered(node) || p.last.HasUncheckedRestore || p.last.HasUncheckedReplacement
	}
	return !a.hasLocalShard(func(shard *wire.Placement) bool { return isMajority(shard, isUnproven) })
}

// hasLocalShard reports whether matches holds for a shard that may have a replica on this node.
func (a *Agent) hasLocalShard(matches func(*wire.Placement) bool) bool {
	return slices.ContainsFunc(a.state.Shards, func(shard *wire.Placement) bool {
		return slices.Contains(shard.ListPossibleHosts(), uint32(a.config.Self)) && matches(shard)
	})
}

// isMajority reports whether matches holds for most nodes in any set of voters that shard may have.
func isMajority(shard *wire.Placement, matches func(kv.NodeID) bool) bool {
	return slices.ContainsFunc(shard.ListPossibleVoters(), func(voters []uint32) bool { return countMatchingNodes(voters, matches) > len(voters)/2 })
}

func countMatchingNodes(nodes []uint32, matches func(kv.NodeID) bool) (count int) {
	for _, node := range nodes {
		if matches(kv.NodeID(node)) {
			count++
		}
	}
	return count
}

// maybeRecordRestoredMajority keeps a restored shard unchecked across restarts and disk replacements.
// A replacement inherits the mark, because its replica is a copy of the restored ones.
func (a *Agent) maybeRecordRestoredMajority() {
	check := &a.detector.restore
	if check.hasRestoredMajority || !check.isMarked && !check.isReplacement || !a.hasState {
		return
	}
	if a.hasLocalShard(a.detector.isRestoredShard) {
		check.isMarked, check.hasRestoredMajority, check.isReplacement = true, true, false
		a.log.Append(wal.Batch{Metadata: []wal.Metadata{
			{Key: uncheckedRestoreKey, Value: []byte{1}}, {Key: restoredMajorityKey, Value: []byte{1}}, {Key: uncheckedReplacementKey},
		}}, nil)
	}
}

// maybeClearReplacementMark trusts a replacement once none of its shards would be restored even if every silent node had the mark.
func (a *Agent) maybeClearReplacementMark() {
	if !a.detector.restore.isReplacement || !a.isStateConfirmed {
		return
	}
	mayBeMarked := func(node kv.NodeID) bool {
		check, _ := a.detector.findRestoreCheck(node)
		return check.isMarked || !a.hasAnswered(node)
	}
	if !a.hasLocalShard(func(shard *wire.Placement) bool { return a.detector.hasUncheckedVoters(shard, mayBeMarked) }) {
		a.detector.restore.isReplacement = false
		a.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: uncheckedReplacementKey}}}, nil)
	}
}

// isCheckedByOtherSite reports whether the other site has accepted the history of all shards, or an operator has waived that.
func (a *Agent) isCheckedByOtherSite() bool {
	if isStandby(a.state) {
		// At a fork, a former primary's shard claims every commit up to it. Only a batch above the fork confirms that.
		return a.hasRegainedCut() && a.progress.Watermark > a.state.Mode.ForkTimestamp
	}
	return a.isCheckWaived([]uint64{a.settings.ProcessId}) || a.progress.Watermark != 0 && a.isCheckedByLeader()
}

// isCheckWaived takes a lifted lag limit for a waiver only if the site needs no recorded one.
func (a *Agent) isCheckWaived(processIDs []uint64) bool {
	return a.state.Mode.Role == wire.Role_ROLE_PRIMARY && !a.state.IsLimitEnforced() &&
		(!failover.NeedsRestoreWaiver(a.state) || failover.IsRestoreWaived(a.state.WaivedProcessIds, processIDs))
}

// maybeClearRestoreMark lets a restored node serve clients once it has caught up with trusted peers, or the other site has checked it.
// The cut that a running node remembers proves nothing about a restored shard.
func (a *Agent) maybeClearRestoreMark() {
	check := &a.detector.restore
	a.maybeClearReplacementMark()
	previous := *check
	a.maybeRecordRestoredMajority()
	// The state on a restored disk may have an earlier role, or a limit that is no longer lifted.
	if check.isMarked && a.isStateConfirmed {
		canPeersCheck := a.canPeersCheck()
		check.isMarked = !a.isCheckedByOtherSite() && (!canPeersCheck || multiraft.HasSuspectReplica(a.log))
		if check.isCatchingUp = check.isMarked && canPeersCheck; !check.isMarked {
			check.hasRestoredMajority = false
			a.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: uncheckedRestoreKey}, {Key: restoredMajorityKey}}}, nil)
		}
	}
	check.isSiteHeld = !isStandby(a.state) && a.detector.countRestoredShards(a.state) > 0 && !a.isCheckWaived(a.listRestoredProcessIDs())
	if a.detector.hasUncheckedRestore = check.isMarked || check.isSiteHeld; *check != previous {
		a.publishLiveness()
		a.sendHeartbeats(true)
	}
}

func (d *detector) countRestoredShards(state *wire.SiteState) (count int) {
	if !d.restore.isMarked && !slices.ContainsFunc(d.peers, func(p *peer) bool { return p.last.GetHasUncheckedRestore() }) {
		return 0
	}
	for _, shard := range state.Shards {
		if d.isRestoredShard(shard) {
			count++
		}
	}
	return count
}

// listRestoredProcessIDs returns the site's processes whose last known state has the mark of a restored disk.
func (n *nodeView) listRestoredProcessIDs() (ids []uint64) {
	if n.detector.restore.isMarked {
		ids = append(ids, n.settings.ProcessId)
	}
	for _, p := range n.detector.peers {
		if p.last.GetHasUncheckedRestore() {
			ids = append(ids, p.last.GetSettings().GetProcessId())
		}
	}
	return ids
}

// compareRestoredShards aggregates the restore reports of a primary's shards under mode (H10).
func (table shardTable) compareRestoredShards(mode *wire.Mode) (comparison failover.RestoreComparison) {
	completeUpTo := uint64(kv.MaxTimestamp)
	for index := range table {
		if entry := &table[index]; entry.hasApplied(mode) && entry.Restore != nil {
			completeUpTo = min(completeUpTo, entry.Restore.CompleteUpTo)
		} else {
			comparison.PendingCount++
		}
	}
	if comparison.PendingCount > 0 {
		return comparison
	}
	comparison.CompleteUpTo = &completeUpTo
	var checksum uint64
	for index := range table {
		if report := table[index].Restore; isSameTimestamp(report.CheckedAfter, &completeUpTo) {
			checksum += report.Checksum
			comparison.HasMismatch = comparison.HasMismatch || report.HasMergedCommits
		} else {
			comparison.PendingCount++
		}
	}
	comparison.HasMismatch = comparison.HasMismatch || comparison.PendingCount == 0 && checksum != 0
	return comparison
}

// isSameTimestamp compares two optional fields.
func isSameTimestamp(left, right *uint64) bool {
	return left == right || left != nil && right != nil && *left == *right
}

// skipRestoredEpochs precedes the first request to restored disks. The copy of the control
// group may be older than that of a shard, and reads at its epochs would miss that shard's commits.
func (l *leader) skipRestoredEpochs() {
	var highest kv.Epoch
	for index := range l.monitor.table {
		entry := &l.monitor.table[index]
		highest = max(highest, kv.Timestamp(max(entry.GetResolvedTimestamp(), entry.GetLastCommitTimestamp())).Epoch())
	}
	if highest >= l.sequencer.next {
		// The sequencer that issued highest may have used the rest of its range.
		l.sequencer.raiseFloor(highest + epochRangeSize)
		l.sequencer.maybeReserve(l.group)
	}
}
