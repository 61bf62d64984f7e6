package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A standby re-forms a shard only after its control group has recorded the new formation (O4). That commit is the one point at which the
// old replicas are given up. Before it they may return and continue. After it the founder needs nothing but its own disk, even after a crash.

// followFormation passes the recorded formation to the Raft replica. The shard's only possible host
// can lack it only on a reverted disk. That replica is then the best one left, and maybeAdoptFormation records it.
func (s *localShard) followFormation() {
	group := s.site.Shards[s.shard]
	var possibleHosts []uint32
	if s.site.recordsFormations() {
		possibleHosts = group.ListPossibleHosts()
	}
	s.raft.SetFormation(s.site.FindFormation(s.shard), possibleHosts)
	if !group.IsOnlyPossibleHost(s.site.self) {
		s.raft.MaybeMarkSuperseded()
	}
}

// maybeDiscardEvacuatedReplica keeps a leader that deployment version 4 has evacuated from supplying a move of its shard.
// Its lineage would continue without a record, and the evacuation's higher term would later order its deletion.
func (l *leader) maybeDiscardEvacuatedReplica() {
	if l.site.recordsFormations() && l.site.FindFormation(l.shard) == nil && l.site.isMoving(l.shard) && l.isEvacuated() {
		l.raft.MarkSuperseded()
	}
}

// isMoving reports whether a membership change has yet to give shard its final replicas.
func (s *siteView) isMoving(shard kv.ShardID) bool {
	group, targets := s.Shards[shard], s.MembershipTarget.GetShards()
	return len(group.PreviousVoters) > 0 || int(shard) < len(targets) && !slices.Equal(targets[shard].Nodes, group.Nodes)
}

func (s *siteView) recordsFormations() bool {
	return s.GetMode().GetRole().IsStandby() && s.Allows(version.V5)
}

// isSuperseded reports whether the shard has continued without this replica, which must then neither report nor follow a stream or a Mode.
func (s *localShard) isSuperseded() bool {
	if s.site.FindFormation(s.shard) == nil {
		return s.isEvacuated()
	}
	return s.raft.HasDiverged()
}

// getFormationTerm returns wire.ShardReport.FormationTerm.
func (s *localShard) getFormationTerm() uint64 {
	if s.raft.LacksFormation() {
		return 0
	}
	return s.site.FindFormation(s.shard).GetTerm()
}

func (s *localShard) requestFormation(formation *wire.Formation) {
	formation.Shard = uint32(s.shard)
	s.env.Send(s.site.self, &wire.FormationRequest{Formation: formation, StateVersion: s.site.Version, Cut: s.site.progress.Cut})
}

// maybeAdoptFormation asks for a record of the leader's own lineage, if the shard's only possible host has lost the recorded formation.
// The new term is the higher one, so that no copy of the lost formation passes for a part of this one.
func (l *leader) maybeAdoptFormation() {
	if !l.raft.LacksFormation() || l.raft.IsPendingFounder() || l.isSuperseded() || !l.site.Shards[l.shard].IsOnlyPossibleHost(l.site.self) {
		return
	}
	if l.isCurrent() && !l.raft.RaiseTerm(l.site.FindFormation(l.shard).Term+1) {
		l.requestFormation(&wire.Formation{Term: l.raft.Term()})
	}
}

// ignoresLeaderOn reports whether the replica drops the Raft messages of node, which may lead a formation that is given up.
// A requested formation may be recorded at any time, so its founder's log and staged rows must stay from the request on.
func (r *replica) ignoresLeaderOn(node kv.NodeID) bool {
	if !r.site.recordsFormations() {
		return false
	}
	if r.raft.IsPendingFounder() || slices.Contains(r.site.MembershipTarget.GetLost(), uint32(node)) && r.imports.isReplacingRemovedNode() {
		return true
	}
	if r.getFormationTerm() == 0 || r.site.mayHost(r.shard, node) {
		return false
	}
	members := r.raft.ListMembers()
	return !slices.Contains(members.Voters, uint32(node)) && !slices.Contains(members.Learners, uint32(node))
}
