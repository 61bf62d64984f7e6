package shard

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// siteView is what a worker knows about its site.
type siteView struct {
	// intervalScale is the result of computeIntervalScale for the worker.
	intervalScale int
	// isQuiescent is set by Worker.updateQuiescence.
	isQuiescent bool
	*wire.SiteState
	self     kv.NodeID
	progress *wire.SiteProgress
	// horizons is nil until the node's tasks have sent it.
	horizons *wire.UptimeHorizons
	// isDead returns the failure detector's verdict.
	isDead func(kv.NodeID) bool
	// hasUncheckedRestore is as in wire.Liveness.
	hasUncheckedRestore bool
	// evacuatedReplicas has the ID of the last replica of each shard for which isEvacuated was true.
	evacuatedReplicas map[kv.ShardID]uint64
	// remoteNodes and isRecordingDeletions are derived from SiteState.
	remoteNodes          []kv.NodeID
	isRecordingDeletions bool
}

func (s *siteView) setState(state *wire.SiteState) {
	s.SiteState, s.remoteNodes = state, state.ListRemoteNodes()
	s.isRecordingDeletions = state.GetTombstoneState() == wire.Timeline_RECORDING
}

func (s *siteView) isMember() bool { return s.FindMember(uint32(s.self)) != nil }

// isSplit reports whether the site is fenced because some groups have two majorities.
func (s *siteView) isSplit() bool { return len(s.GetFence().GetSplitShards()) > 0 }

// isRejoining reports whether a rejoin is running.
func (s *siteView) isRejoining() bool {
	return wire.IsRunning(s.GetSiteProcedure()) && s.SiteProcedure.Kind == pb.ProcedureKind_REJOIN
}

func (s *siteView) isPlacedHere(shard kv.ShardID) bool {
	return int(shard) < len(s.Shards) && slices.Contains(s.Shards[shard].Nodes, uint32(s.self))
}

// findSuccessor returns the node that campaigns first if leader fails, or zero.
func (s *siteView) findSuccessor(shard kv.ShardID, leader kv.NodeID) kv.NodeID {
	if int(shard) >= len(s.Shards) {
		return 0
	}
	for _, placed := range s.Shards[shard].Nodes {
		if node := kv.NodeID(placed); node != leader && !s.isDead(node) {
			return node
		}
	}
	return 0
}
