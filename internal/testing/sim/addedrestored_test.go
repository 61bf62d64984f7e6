package sim

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
