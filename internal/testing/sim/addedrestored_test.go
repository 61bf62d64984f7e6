package sim

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// addNodeBesideRestoredDisk runs `node add` while the check of one restored disk is delayed. In half of the
// seeds, that node starts only after the added one. Most voters of every shard have trusted disks throughout.
func (s *simulation) addNodeBesideRestoredDisk(p *process) {
	p.sleep(2 * time.Second)
	restored := drawElement(s, s.listMembers(east)...)
	added := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.settings.Site == east && m.settings.JoinsLater })]
	backup := restored.disk.clone()
	p.sleep(s.drawDuration(0, time.Second))
	allowCheck := s.dropMessages(func(_, to *machine, message wire.Message) bool {
		_, isReport := message.(*wire.LogReport)
		return isReport && to == restored
	})
	diskLoss{restored, diskRestored, backup}.replaceDisk()
	if s.drawChance(0.5) {
		restored.start()
	}
	p.sleep(time.Second)
	s.faults.hasChangedMembers[east] = true
	added.start()
	s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_NODES, Nodes: added.describe()}, func(state *wire.SiteState) bool {
		return state.FindMember(uint32(added.settings.ID)) != nil
	})
	p.sleep(s.drawDuration(0, time.Second))
	restored.start()
	p.sleep(time.Second)
	allowCheck()
	s.healFaults()
	s.waitUntil(p, "progress of the replicas", func() error { return s.checkReplicas(east) })
}

func TestAddedNodeDoesNotFormRestoredMajority(t *testing.T) {
	runSeeds(t, Options{standbyShapes: []siteShape{{}}, shardCount: 4}, (*simulation).addNodeBesideRestoredDisk, 12)
}

// The added node loses its disk while it is a learner. Two of the three voters of every shard have trusted disks throughout.
func TestLearnerWipedBesideRestoredDiskKeepsSiteServing(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, "P3 restart", searchSeeds(func(seed uint64) error {
		return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{{}}, shardCount: 4}, func(s *simulation, p *process) {
			added := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.settings.Site == east && m.settings.JoinsLater })]
			id := uint32(added.settings.ID)
			allowEntries := s.dropMessages(func(_, to *machine, message wire.Message) bool {
				_, isRaft := message.(*wire.Raft)
				return isRaft && to == added
			})
			s.faults.hasChangedMembers[east] = true
			added.start()
			var moving *wire.Placement
			s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_NODES, Nodes: added.describe()}, func(state *wire.SiteState) bool {
				index := slices.IndexFunc(state.Shards, func(shard *wire.Placement) bool { return slices.Contains(shard.Nodes, id) })
				if index >= 0 {
					moving = state.Shards[index]
				}
				return index >= 0
			})
			restored := s.machines[moving.Nodes[slices.IndexFunc(moving.Nodes, func(node uint32) bool { return node != id })]-1]
			diskLoss{added, diskWiped, nil}.replaceDisk()
			startFromBackups([]*machine{restored}, diskRestored, []*disk{restored.disk.clone()})
			added.start()
			allowEntries()
			if p.sleep(5 * time.Second); !s.tryPut(p, restored, formatKey(paddingPrefix, 0)) {
				s.fail("P3 restart", "%s", restored.getStatus().FenceReason)
			}
		})
	}))
}
