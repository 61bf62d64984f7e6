package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/shard/outagelog"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// openOutageLogs blocks.
func (w *Worker) openOutageLogs(store storage.OutageLogStore) (err error) {
	w.outageLogs, err = outagelog.NewHolder(w.env, outagelog.Config{
		Node: w.config.Node, Store: store, IsResponsibleFor: w.replicas.isResponsibleFor,
		UsedBytes: &w.config.Stats.OutageLogBytes, BudgetBytes: w.config.OutageLogBytes,
	})
	return err
}

func (w *Worker) tickOutageLogs() {
	site := outagelog.Site{State: w.site.SiteState, IsStateConfirmed: w.isStateConfirmed, PrimaryNodes: w.site.remoteNodes}
	site.IsDiskSpaceLow, site.IsDiskFull = w.budgets.isDiskSpaceLow, !w.budgets.hasSpaceForStream(w.site.SiteState)
	if progress := w.site.progress; progress.Timeline == w.site.GetMode().GetTimeline() {
		site.Cut = kv.Timestamp(progress.Cut)
	}
	w.outageLogs.Tick(site)
}

// mayHost reports whether the site's state expects a replica of shard on node.
func (s *siteView) mayHost(shard kv.ShardID, node kv.NodeID) bool {
	return int(shard) < len(s.Shards) && slices.Contains(s.Shards[shard].ListPossibleHosts(), uint32(node))
}

// isEvacuated reports whether the replica of a standby shard is the sole voter of its group, although the site has moved the shard elsewhere.
// That outlasts a promotion of the site, and a later placement on this node, which needs a new replica.
// It is for the evacuations of deployment version 4, which has recorded no formation.
func (s *localShard) isEvacuated() bool {
	if s.site.isPlacedHere(s.shard) && len(s.site.evacuatedReplicas) == 0 || !s.state.Mode().Role.IsStandby() {
		return false
	}
	if !slices.Equal(s.raft.AppliedPosition().Voters, []uint64{s.raft.ID()}) {
		return false
	}
	if !s.site.mayHost(s.shard, s.site.self) {
		if s.site.evacuatedReplicas == nil {
			s.site.evacuatedReplicas = map[kv.ShardID]uint64{}
		}
		s.site.evacuatedReplicas[s.shard] = s.raft.ID()
	}
	return s.site.evacuatedReplicas[s.shard] == s.raft.ID()
}

// recheckEvacuatedReplicas reopens the replicas whose shards have been refilled elsewhere while this node was cut off
// or paused. They would lead a second group for good. Like any starting sole voter, they then ask every node of the site.
func (s *replicaSet) recheckEvacuatedReplicas() {
	for _, r := range s.running {
		if l := r.standby; l != nil && s.site.FindFormation(r.shard) == nil && r.isEvacuated() && s.env.Now()-l.startTime >= timing.EvacuationCheckInterval {
			s.closeReplica(r, func() error { return nil }, func() { s.openInBackground(r.shard) })
		}
	}
}
