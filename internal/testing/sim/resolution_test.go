package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// lastingFaults impair target until their result is called. peer is another node of its site.
var lastingFaults = []struct {
	name   string
	inject func(s *simulation, target, peer *machine) (undo func())
}{
	{"crash", func(s *simulation, target, _ *machine) func() {
		target.crash(s.drawChance(0.5))
		return target.start
	}},
	{"pause", func(_ *simulation, target, _ *machine) func() {
		target.instance.pauseCount++
		return func() { target.instance.pauseCount-- }
	}},
	{"partition", func(s *simulation, target, _ *machine) func() {
		return s.dropMessages(func(from, to *machine, _ wire.Message) bool { return from == target || to == target })
	}},
	{"outbound partition", func(s *simulation, target, _ *machine) func() {
		return s.dropMessages(func(from, _ *machine, _ wire.Message) bool { return from == target })
	}},
	{"inbound partition", func(s *simulation, target, _ *machine) func() {
		return s.dropMessages(func(_, to *machine, _ wire.Message) bool { return to == target })
	}},
	{"partial partition", func(s *simulation, target, peer *machine) func() {
		return s.dropMessages(func(from, to *machine, _ wire.Message) bool {
			return from == target && to == peer || from == peer && to == target
		})
	}},
	{"stalled disk", func(_ *simulation, target, _ *machine) func() {
		target.extraDiskLatency += 4 * maxInDoubtTime
		return func() { target.extraDiskLatency -= 4 * maxInDoubtTime }
	}},
}

// The monitor applies P3 only after all faults have ended. Here one node stays impaired.
func TestResolutionDuringMinorityFault(t *testing.T) {
	runSeeds(t, Options{}, (*simulation).resolveDuringMinorityFault, 8*len(lastingFaults), "transaction in doubt")
}

// resolveDuringMinorityFault leaves transactions in doubt and impairs a node, in half of the runs during an outage of a second one.
func (s *simulation) resolveDuringMinorityFault(p *process) {
	p.sleep(2 * time.Second)
	allowDecisions := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		_, isDecision := message.(*wire.Decide)
		_, isQuery := message.(*wire.Query)
		return isDecision || isQuery
	})
	p.sleep(s.drawDuration(200*time.Millisecond, time.Second))
	machines := s.listMachines(east)
	s.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	fault := lastingFaults[s.options.Seed%uint64(len(lastingFaults))]
	undo := fault.inject(s, machines[0], machines[1])
	if s.drawChance(0.5) {
		machines[2].crash(s.drawChance(0.5))
		p.sleep(s.drawDuration(0, 3*time.Second))
		machines[2].start()
		if !s.hasStandby() && len(machines) == safeReplicaCount {
			// One of the node's two observers is silent, and may be alone in knowing of a revert.
			s.overrideStartWaits(east)
		}
	}
	allowDecisions()
	// The second period has the transactions that began during the fault.
	for range 2 {
		s.requireWatermarkProgress(p, machines[1:], fault.name)
	}
	undo()
}

// requireWatermarkProgress requires the watermark of one of observers to pass the present epoch within maxInDoubtTime. An undecided vote would hold it.
func (s *simulation) requireWatermarkProgress(p *process, observers []*machine, faultName string) {
	epochs := s.monitor.timelineOrder[0].epochs
	epoch, deadline := epochs[len(epochs)-1].epoch, s.now+maxInDoubtTime
	hasPassed := func(m *machine) bool {
		return kv.Timestamp(m.instance.node.Agent.GetStatus().Watermark).Epoch() > epoch
	}
	for ; !slices.ContainsFunc(observers, hasPassed); p.sleep(pollInterval) {
		if s.now >= deadline {
			s.fail("P3 in doubt", "during a %s of one node, the watermark has not passed epoch %d within %v", faultName, epoch, maxInDoubtTime)
		}
	}
}

// A connection that is slow but makes progress has no TCP timeout, and before deployment version 5 it has no probes. Here they pass, so no node reports it.
func TestResolutionDuringUndetectedDataStall(t *testing.T) {
	runSeeds(t, Options{hasLargePrimary: true}, (*simulation).resolveDuringDataStall, 8, "transaction in doubt")
}

// resolveDuringDataStall stops the data lane between the preferred leaders of two shards, and commits to both through one of them.
func (s *simulation) resolveDuringDataStall(p *process) {
	p.sleep(3 * time.Second)
	keys, placements := s.listKeysOfDifferentShards(flagPrefix), s.monitor.siteStates[east].Shards
	findLeader := func(key []byte) *machine {
		return s.findMachineByID(kv.NodeID(placements[kv.ShardOfKey(key, len(placements))].Nodes[0]))
	}
	for tag := 0; findLeader(keys[0]) == findLeader(keys[1]); tag++ {
		keys[1] = formatKey(flagPrefix, tag)
	}
	first, second := findLeader(keys[0]), findLeader(keys[1])
	undo := s.dropMessages(func(from, to *machine, message wire.Message) bool {
		_, isProbe := message.(*wire.DataProbe)
		return wire.GetLane(message) == wire.DataLane && !isProbe && (from == first && to == second || from == second && to == first)
	})
	s.startProcess(func(p *process) { s.tryPut(p, first, keys...) })
	for range 2 {
		p.sleep(100 * time.Millisecond)
		s.requireWatermarkProgress(p, s.listMembers(east), "data stall on a link")
	}
	undo()
}
