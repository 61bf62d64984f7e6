package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A node that awaits row diffs discards its logs for lack of space, and restarts. Another then loses its disk.
func TestDiskLossBesideDiscardedLog(t *testing.T) {
	runSeeds(t, Options{}, (*simulation).loseDiskBesideDiscardedLog, 10, "restart with a discarded log")
}

func (s *simulation) loseDiskBesideDiscardedLog(p *process) {
	p.sleep(2 * time.Second)
	first, others := s.splitReplicasOfFirstShard()
	replicas := append(others, first)
	s.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	lagging, wiped := replicas[0], replicas[1]
	lagging.crash(true)
	for range 3 {
		p.sleep(2 * time.Second)
		s.skipped += 6 * time.Minute
	}
	p.sleep(2 * time.Second)
	for _, m := range s.listMembers(east) {
		m.disk.Compact()
	}
	allowDiffs := s.dropMessages(func(_, to *machine, message wire.Message) bool {
		_, isDiff := message.(*wire.DiffResponse)
		return isDiff && to == lagging
	})
	initialGroups := lagging.disk.GetGroups()
	lagging.start()
	lagging.disk.Stats.LowSpace = true
	p.sleep(4 * time.Second)
	lagging.disk.Compact()
	lagging.crash(true)
	groups := lagging.disk.GetGroups()
	lagging.start()
	p.sleep(s.drawDuration(time.Second, 3*time.Second))
	for index, group := range lagging.disk.GetGroups() {
		if group.ReplicaID != initialGroups[index].ReplicaID {
			s.fail("P1 lost voter", "node %d has replaced its replica of group %d", lagging.settings.ID, group.Group)
		}
		if group.LastIndex < groups[index].LastIndex {
			s.counts["restart with a discarded log"]++
		}
	}
	diskLoss{machine: wiped, kind: drawElement(s, diskWiped, diskLogLost)}.replaceDisk()
	wiped.start()
	p.sleep(s.drawDuration(0, 2*time.Second))
	allowDiffs()
	survivors := slices.DeleteFunc(s.listMembers(east), func(m *machine) bool { return m == wiped })
	s.requirePut(p, survivors[0], s.findKeyOfFirstShard(paddingPrefix))
}
