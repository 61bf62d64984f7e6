package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// restoreShardMajority restores a shard's majority that includes only one control node, and restarts both sites.
// With startsLate, an intact control node starts 5 s after the others.
func (s *simulation) restoreShardMajority(p *process, startsLate bool) {
	s.faults.clientsPausedUntil = s.now + 20*time.Second
	p.sleep(3 * time.Second)
	state := s.monitor.siteStates[east]
	isControlNode := func(id uint32) bool { return slices.Contains(state.Control.Nodes, id) }
	var restored []*machine
	for _, shard := range state.Shards {
		control, other := slices.IndexFunc(shard.Nodes, isControlNode), slices.IndexFunc(shard.Nodes, func(id uint32) bool { return !isControlNode(id) })
		if control >= 0 && other >= 0 {
			restored = []*machine{s.machines[shard.Nodes[control]-1], s.machines[shard.Nodes[other]-1]}
		}
	}
	if restored == nil {
		s.fail("setup", "no shard has replicas both on and off the control nodes %v", state.Control.Nodes)
	}
	late := s.machines[state.Control.Nodes[slices.IndexFunc(state.Control.Nodes, func(id uint32) bool { return s.machines[id-1] != restored[0] })]-1]
	members, standby := s.listMembers(east), s.listMembers(west)
	crashMachines(members...)
	for _, m := range restored {
		diskLoss{m, diskRestored, m.disk.clone()}.replaceDisk()
	}
	// The restored disks keep their marks, because the control group cannot accept them before the second restart.
	resumeCommits := s.dropMessages(func(from, _ *machine, message wire.Message) bool {
		raft, isRaft := message.(*wire.Raft)
		return from.settings.Site == east && isRaft && kv.ShardID(raft.Shard) == kv.ControlGroup
	})
	startMachines(members...)
	p.sleep(4 * time.Second)
	crashMachines(members...)
	resumeCommits()
	crashMachines(standby...)
	startMachines(slices.DeleteFunc(members, func(m *machine) bool { return startsLate && m == late })...)
	startMachines(standby...)
	if p.sleep(5 * time.Second); startsLate {
		late.start()
	}
}

// The site counts a control node that it has not heard from as restored, and keeps that verdict after the node has answered.
func TestRestoredControlMinorityNeedsNoOverride(t *testing.T) {
	t.Parallel()
	check := func(startsLate bool) func(uint64) error {
		return func(seed uint64) error {
			options := Options{Seed: seed, hasLargePrimary: true, standbyShapes: []siteShape{{1, 1}}}
			return checkScript(options, func(s *simulation, p *process) { s.restoreShardMajority(p, startsLate) })
		}
	}
	require.NoError(t, checkSeeds(check(false)))
	knownissue.RequireFailure(t, "^progress of commits", searchSeeds(check(true)))
}
