package restorecheck

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// `node recover` removes voters without changing the placement. A restored disk can lose a shard's commits
// only as a voter, so each marked node announces the shards for which multiraft.IsUnresumed holds. They include kv.ControlGroup.

func listStoredGroups(log wal.Log) (groups []uint32) {
	for _, group := range log.GetGroups() {
		groups = append(groups, uint32(group.Group))
	}
	return groups
}

func filterUnresumed(log wal.Log, shards []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return !multiraft.IsUnresumed(log, kv.ShardID(shard)) })
}

// tracksUnresumedShards is false if an earlier release may have run on this disk, because that resumes replicas without a record.
func (c *Checker) tracksUnresumedShards(state *wire.SiteState) bool {
	return c.own.isMarked && !c.own.hasRestoredMajority && state.HasStoredVersion(version.V4)
}

func (c *Checker) updateUnresumedShards(state *wire.SiteState) {
	switch {
	case len(c.unresumedShards) == 0:
	case c.tracksUnresumedShards(state):
		c.unresumedShards = filterUnresumed(c.log, c.unresumedShards)
	default:
		var batch wal.Batch
		for _, shard := range c.unresumedShards {
			batch.Metadata = append(batch.Metadata, multiraft.ClearUnresumed(kv.ShardID(shard)))
		}
		c.log.Append(batch, nil)
		c.unresumedShards = nil
	}
}

// mayHaveResumedVoter reports whether shard, which has the given index, may have a voter on a marked disk.
func (c *Checker) mayHaveResumedVoter(index uint32, shard *wire.Placement) bool {
	return slices.ContainsFunc(shard.ListPossibleHosts(), func(host uint32) bool {
		node, unresumedShards := kv.NodeID(host), c.unresumedShards
		if node != c.self {
			unresumedShards = c.peers.GetHeartbeat(node).GetUnresumedShards()
		}
		disk, _ := c.findMarks(node)
		return disk.isMarked && !slices.Contains(unresumedShards, index)
	})
}

// isEquivalentToEmptyDisk reports whether `node recover` has given this node up, and peers have checked every shard in
// which it has resumed as a voter. No replica may be suspect: an unresumed one has then been deleted, or refilled as a learner.
func (c *Checker) isEquivalentToEmptyDisk(state *wire.SiteState) bool {
	return c.tracksUnresumedShards(state) && slices.Contains(state.GivenUpNodes, uint32(c.self)) && c.canPeersCheck(state, c.unresumedShards)
}
