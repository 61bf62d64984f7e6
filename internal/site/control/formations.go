package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The state names the one formation of each re-formed shard, and only its reports count (O4). A replica decides from its own
// copy of the state that the old formation may be given up. Its request is recorded only if that copy is still current.

func (a *Agent) receiveFormationRequest(from kv.NodeID, request *wire.FormationRequest) {
	if l := a.leader; l != nil {
		if shard := request.Formation.GetShard(); request.Formation != nil && int(shard) < len(l.state.Shards) {
			l.formationRequests = slices.DeleteFunc(l.formationRequests, func(other *wire.FormationRequest) bool { return other.Formation.Shard == shard })
			l.formationRequests, l.isStale = append(l.formationRequests, request), true
		}
	} else {
		a.forwardToLeader(from, request)
	}
}

// maybeChangeFormations records the requested formations, and clears the founders of those that have reported.
// No cut is in flight beside such a state, so none comes from a formation that it supersedes.
func (l *leader) maybeChangeFormations() {
	if l.isProposingState || l.isProposingCut {
		return
	}
	added := l.listUnrecordedFormations()
	for _, request := range l.formationRequests {
		if l.isCurrentRequest(request) {
			added = append(added, request.Formation)
		}
	}
	hasFounded := func(formation *wire.Formation) bool {
		return formation.Founder != 0 && l.monitor.table[formation.Shard].GetFormationTerm() == formation.Term
	}
	if l.formationRequests = nil; len(added) == 0 && !slices.ContainsFunc(l.state.Formations, hasFounded) {
		return
	}
	next := l.state.CloneSuccessor()
	for _, formation := range next.Formations {
		if hasFounded(formation) {
			formation.Founder, formation.KeepsRows = 0, false
		}
	}
	for _, formation := range added {
		l.env.Logger().Info("recording a shard's formation", "shard", formation.Shard, "term", formation.Term, "founder", kv.NodeOfReplica(formation.Founder))
		if next.SetFormation(formation); formation.Founder != 0 && next.MembershipTarget != nil {
			next.Shards[formation.Shard].PreviousVoters = []uint32{uint32(kv.NodeOfReplica(formation.Founder))}
		}
	}
	l.proposeState(next)
	l.isChangingReceivers = l.isProposingState
}

func (l *leader) isCurrentRequest(request *wire.FormationRequest) bool {
	state, shard := l.state, kv.ShardID(request.Formation.Shard)
	// Without an outage log, a higher cut comes from the old formation, and the founder lacks it.
	hasCut := request.Cut >= l.group.machine.Cut || state.FindOpenOutageLog(shard) != nil || request.Formation.Founder == 0
	return state.Allows(version.V5) && request.StateVersion == state.Version && hasCut && request.Formation.Term > state.FindFormation(shard).GetTerm()
}

// listUnrecordedFormations returns the missing formations of the shards that their only possible host leads,
// if deployment version 4 may have evacuated a node that is still dead.
func (l *leader) listUnrecordedFormations() (formations []*wire.Formation) {
	state := l.state
	isEvacuated := func(node uint32) bool {
		return !slices.ContainsFunc(state.Shards, func(group *wire.Placement) bool { return slices.Contains(group.Nodes, node) })
	}
	mayLackFormations := state.Allows(version.V5) && isStandby(state) && state.ReplicaCount == 1 && len(state.Formations) < len(state.Shards)
	if !mayLackFormations || !slices.ContainsFunc(l.detector.GetLiveness().Dead, isEvacuated) {
		return nil
	}
	for shard, group := range state.Shards {
		entry := &l.monitor.table[shard]
		if state.FindFormation(kv.ShardID(shard)) == nil && group.IsOnlyPossibleHost(entry.getLeader(l.detector, l.env.Now())) {
			formations = append(formations, &wire.Formation{Shard: uint32(shard), Term: entry.Term})
		}
	}
	return formations
}

// isSuperseded reports whether the sender of report is not known to belong to the shard's recorded formation.
func (m *shardMonitor) isSuperseded(report *wire.ShardReport) bool {
	return report.FormationTerm < m.state.FindFormation(kv.ShardID(report.Shard)).GetTerm()
}

// forgetSupersededReports keeps a shard's last report from standing for its new formation.
func (m *shardMonitor) forgetSupersededReports() {
	for _, formation := range m.state.Formations {
		if entry := &m.table[formation.Shard]; entry.ShardReport != nil && m.isSuperseded(entry.ShardReport) {
			entry.localReport, entry.leader = localReport{}, 0
		}
	}
}
