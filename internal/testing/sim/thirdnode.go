package sim

import (
	"maps"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// isThirdNodeTerm reports whether the third node has sent response in its term from before the loss.
func (loss *historyLoss) isThirdNodeTerm(response *wire.EpochResponse) bool {
	return loss.thirdNode != nil && kv.NodeOfReplica(response.ReplicaId) == loss.thirdNode.settings.ID && response.Term == loss.sequencerTerm
}

// hasReplicaOutsideRollback reports whether shard has a replica on a node that rollBackMajority starts with its own disk.
func (s *simulation) hasReplicaOutsideRollback(shard uint32) bool {
	shards := s.monitor.siteStates[east].Shards
	return len(placement.Subtract(shards[shard].Nodes, shards[0].Nodes)) > 0
}

// observeLogFork takes a position at which a group has committed a second entry.
func (loss *historyLoss) observeLogFork(position entryPosition) {
	if loss == nil || position.site != east || !slices.Contains(loss.undecidedShards, position.group) {
		return
	}
	loss.isStandbyPrefix = loss.isStandbyPrefix && !slices.ContainsFunc(loss.rolledBackLogs, func(log *memlog.Log) bool {
		state, _ := log.GetGroup(position.group)
		return position.index <= state.LastIndex+1
	})
}

// isolateMachine drops all messages between m and other nodes.
func (s *simulation) isolateMachine(m *machine) (reconnect func()) {
	return s.network.addRule(&networkRule{lossChance: 1, matches: func(from, to *machine, _ wire.Message) bool {
		return from != to && (from == m || to == m)
	}})
}

// replaceReplicaIDs wipes a node of the primary, and waits until it has new replicas.
func (s *simulation) replaceReplicaIDs(p *process) *machine {
	m := drawElement(s, s.listMembers(east)...)
	m.crash(true)
	startFromBackups([]*machine{m}, diskWiped, []*disk{nil})
	p.sleep(time.Second)
	s.waitUntil(p, "progress of replicas", func() error { return s.checkReplicas(east) })
	return m
}

var absenceKinds = []string{"crashed", "paused", "isolated"}

// startAbsence crashes, pauses or isolates m.
func (s *simulation) startAbsence(m *machine) (endAbsence func()) {
	return s.startAbsenceOfKind(m, drawElement(s, absenceKinds...))
}

func (s *simulation) startAbsenceOfKind(m *machine, kind string) (endAbsence func()) {
	m.logger.Info("starting an absence", "kind", kind)
	s.counts[kind+" third node"]++
	switch kind {
	case "paused":
		i := m.instance
		i.pauseCount++
		return func() { i.pauseCount-- }
	case "isolated":
		return s.isolateMachine(m)
	default:
		m.crash(true)
		return m.start
	}
}

// returnThirdNode lets the absent node, if any, meet the rolled-back majority, amid crashes and starts in any order.
func (s *simulation) returnThirdNode(p *process) {
	loss, machines := s.faults.historyLoss, s.listMachines(east)
	if loss.endAbsence == nil {
		return
	}
	toggleMachines := func(candidates []*machine) {
		for range drawElement(s, 0, 1, 2, 4) {
			if m := drawElement(s, candidates...); m.instance == nil {
				m.start()
			} else {
				m.crash(s.drawChance(0.5))
			}
			p.sleep(s.drawDuration(0, drawElement(s, 10*time.Millisecond, 500*time.Millisecond, 3*time.Second)))
		}
	}
	toggleMachines(slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m == loss.thirdNode }))
	loss.thirdNode.logger.Info("ending the absence")
	loss.endAbsence()
	loss.endAbsence = nil
	p.sleep(drawElement(s, 0, 5*time.Millisecond, 500*time.Millisecond, 4*time.Second))
	toggleMachines(machines)
	for _, m := range machines {
		m.start()
	}
}

// listGroupsWithLostMajority returns the groups in which rollBackMajority has replaced two of three voters' disks, one of them
// that of wiped, which may be nil. That node's voter is then gone, and the other one may have acknowledged entries that only it had too.
func (s *simulation) listGroupsWithLostMajority(wiped *machine) (groups []uint32) {
	state := s.monitor.siteStates[east]
	rolledBack := state.Shards[0].Nodes[1:]
	if wiped == nil || !slices.Contains(rolledBack, uint32(wiped.settings.ID)) {
		return nil
	}
	if len(placement.Subtract(rolledBack, state.Control.Nodes)) == 0 {
		groups = append(groups, uint32(kv.ControlGroup))
	}
	for shard, group := range state.Shards {
		if len(placement.Subtract(rolledBack, group.Nodes)) == 0 {
			groups = append(groups, uint32(shard))
		}
	}
	return groups
}

// recoverLostMajorities is an operator who runs `node recover` when most voters of a group are gone for good: one was
// created on a disk that the rollback has replaced, and another has noticed its own rollback before it committed anything.
// The faults must have made that possible for the group, and no other group may be recovered, so the command ends no stall.
func (s *simulation) recoverLostMajorities(p *process, groups []uint32) {
	reports := map[uint32]map[kv.NodeID]*wire.LogReport{}
	s.network.addRule(&networkRule{matches: func(from, _ *machine, message wire.Message) bool {
		nodeReports, _ := message.(*wire.NodeReports)
		for _, report := range nodeReports.GetReports() {
			if report.RecoveredUpTo != nil && !slices.Contains(groups, report.Shard) {
				s.fail("progress of replicas", "shard %d has been recovered, although only the groups %v have lost a majority", report.Shard, groups)
			}
		}
		if report, _ := message.(*wire.LogReport); report.GetFrom() != 0 && from.settings.Site == east && slices.Contains(groups, report.Shard) {
			if reports[report.Shard] == nil {
				reports[report.Shard] = map[kv.NodeID]*wire.LogReport{}
			}
			reports[report.Shard][from.settings.ID] = report
		}
		return false
	}})
	for {
		clear(reports)
		if p.sleep(3 * time.Second); slices.ContainsFunc(slices.Collect(maps.Values(reports)), hasLostMajority) {
			s.counts["lost majority"]++
			s.orderRecovery(s.listMachines(east), &pb.ReformGroupsRequest{})
		}
	}
}

// hasLostMajority reports whether reports, which are from a group of three, show a suspect replica and a replaced voter on another node.
func hasLostMajority(reports map[kv.NodeID]*wire.LogReport) bool {
	hasSuspect, hasReplaced, lostNodes := false, false, map[kv.NodeID]bool{}
	for node, report := range reports {
		if report.IsSuspect {
			hasSuspect, lostNodes[node] = true, true
		}
		for _, voter := range report.Applied.Voters {
			if other := reports[kv.NodeOfReplica(voter)]; other != nil && other.From != voter {
				hasReplaced, lostNodes[kv.NodeOfReplica(voter)] = true, true
			}
		}
	}
	return hasSuspect && hasReplaced && len(lostNodes) > safeReplicaCount/2
}
