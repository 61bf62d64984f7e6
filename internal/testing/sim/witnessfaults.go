package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// witnessFaultKinds end by themselves, and destroy no data of a site.
var witnessFaultKinds = []faultKind{
	{"witness crash", (*simulation).crashWitness},
	{"witness pause", (*simulation).pauseWitness},
	{"slow witness disk", (*simulation).slowWitnessDisk},
	{"witness disk loss", (*simulation).loseWitnessDisk},
	{"unreliable witness link", (*simulation).degradeWitnessLinks},
	{"partition of locations", (*simulation).partitionLocations},
	{"partition of locations", (*simulation).partitionLocations},
	{"node cut off from witness", (*simulation).cutNodeFromWitness},
}

// witnessProcedureKinds are an operator's commands.
var witnessProcedureKinds = []faultKind{
	{"witness change", (*simulation).changeWitness},
	{"contested decision", (*simulation).contestDecision},
}

// drawWitnessKinds returns about half of candidates, and none if the run has no witness.
func (s *simulation) drawWitnessKinds(candidates []faultKind) []faultKind {
	return slices.DeleteFunc(slices.Clone(candidates), func(faultKind) bool { return s.witness == nil || s.drawChance(0.5) })
}

func (s *simulation) crashWitness() bool {
	// With an odd seed, a process that closes its connections has received SIGKILL, and writes no seal.
	closesConnections, maySeal := s.drawChance(0.5), s.options.Seed%2 == 0
	if closesConnections && maySeal && s.witness.instance != nil {
		// The process is killed at about the end of its last write, so the seal may be missing.
		s.witness.seal()
		crash := sync.OnceFunc(func() { s.witness.crash(true) })
		s.schedule(3*s.scenario.syncLatency, crash)
		s.scheduleUndo(func() { crash(); s.witness.start() })
		return true
	}
	s.witness.crash(closesConnections)
	s.scheduleUndo(s.witness.start)
	return true
}

func (s *simulation) pauseWitness() bool {
	s.scheduleUndo(s.witness.pause())
	return true
}

func (s *simulation) slowWitnessDisk() bool {
	latency := drawElement(s, 50*time.Millisecond, 300*time.Millisecond, 4*time.Second)
	s.witness.extraDiskLatency += latency
	s.scheduleUndo(func() { s.witness.extraDiskLatency -= latency })
	return true
}

// loseWitnessDisk restarts the witness on an empty disk or on any state that it has ever stored.
func (s *simulation) loseWitnessDisk() bool {
	s.witness.replaceDisk(drawElement(s, nil, drawElement(s, append(s.witness.pastStates, nil)...)))
	s.scheduleUndo(s.witness.start)
	return true
}

func (s *simulation) degradeWitnessLinks() bool {
	rule := s.drawUnreliableRule(0, 0.1, 0.3, 0.7)
	rule.matches = func(from, to *machine, _ wire.Message) bool { return from.isWitness() || to.isWitness() }
	return s.addNetworkFault(rule)
}

func (s *simulation) cutNodeFromWitness() bool {
	node := drawElement(s, s.machines...)
	s.scheduleUndo(s.cutWitnessLinks(func(m *machine) bool { return m == node }))
	return true
}

// cutWitnessLinks loses all messages between the witness and the nodes that isCut selects, until heal is called.
func (s *simulation) cutWitnessLinks(isCut func(*machine) bool) (heal func()) {
	return s.dropMessages(func(from, to *machine, _ wire.Message) bool {
		return from.isWitness() && isCut(to) || to.isWitness() && isCut(from)
	})
}

// changeWitness adds the witness, also if the deployment has it already, or removes it. A removed one keeps running.
func (s *simulation) changeWitness() bool {
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_WITNESS, Witness: newWitnessConfig().GetAddress()}
	if s.drawChance(0.3) {
		request = &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_WITNESS}
	}
	site, isFound := s.findSite(wire.Role_ROLE_PRIMARY)
	return isFound && s.startProcedure(site, request)
}

func (s *simulation) partitionLocations() bool {
	cutRoutes := s.drawCutRoutes()
	return len(cutRoutes) > 0 && s.addNetworkFault(newRouteCut(cutRoutes))
}

// drawCutRoutes returns any subset of the six directions between the sites and the witness.
func (s *simulation) drawCutRoutes() (cutRoutes [][2]string) {
	for _, link := range [][2]string{{east, west}, {east, witnessLocation}, {west, witnessLocation}} {
		reverse := [2]string{link[1], link[0]}
		choices := [][][2]string{nil, nil, {link, reverse}, {link, reverse}, {link}, {reverse}}
		cutRoutes = append(cutRoutes, drawElement(s, choices...)...)
	}
	s.logger.Info("partitioning the locations", "cut_routes", cutRoutes)
	return cutRoutes
}

// newRouteCut takes pairs of a sending and a receiving location.
func newRouteCut(cutRoutes [][2]string) *networkRule {
	return &networkRule{lossChance: 1, matches: func(from, to *machine, _ wire.Message) bool {
		return slices.Contains(cutRoutes, [2]string{from.settings.Site, to.settings.Site})
	}}
}

// isolateSite cuts site off from the other site and from the witness.
func (s *simulation) isolateSite(site string) (heal func()) {
	return s.dropMessages(func(from, to *machine, _ wire.Message) bool {
		return (from.settings.Site == site) != (to.settings.Site == site)
	})
}

func (s *simulation) stopWholeSite(site string) (restart func()) {
	machines := s.listMachines(site)
	for _, m := range machines {
		m.crash(true)
	}
	return func() {
		for _, m := range machines {
			m.start()
		}
	}
}

// contestDecision cuts the link, and lets both sites ask the witness at nearly the same time: one to continue alone, and one to be promoted.
func (s *simulation) contestDecision() bool {
	s.scheduleUndoAfter(s.drawDuration(time.Second, 6*time.Second), s.cutLocations(east, west))
	s.scheduleFault(func(s *simulation) bool {
		return s.startSiteProcedure(pb.ProcedureKind_SUSPEND_STANDBY, wire.Role_ROLE_PRIMARY)
	})
	s.scheduleFault(func(s *simulation) bool {
		return s.startSiteProcedure(pb.ProcedureKind_PROMOTE, wire.Role_ROLE_STANDBY)
	})
	return true
}

// checkWitnessVotes returns an error unless all members agree on the witness, and any witness votes.
func (s *simulation) checkWitnessVotes() error {
	members := slices.Concat(s.listMembers(east), s.listMembers(west))
	hasWitness := members[0].instance.node.Agent.GetStatus().Witness != nil
	for _, m := range members {
		if status := m.instance.node.Agent.GetStatus().Witness; health.IsWitnessVoting(status) != hasWitness || (status != nil) != hasWitness {
			return fmt.Errorf("node %d reports the witness {%v}; node %d has one: %t", m.settings.ID, status, members[0].settings.ID, hasWitness)
		}
	}
	return nil
}

// dropMessages loses the messages that matches selects, until the returned function is called.
func (s *simulation) dropMessages(matches func(from, to *machine, message wire.Message) bool) (heal func()) {
	return s.network.addRule(&networkRule{lossChance: 1, matches: matches})
}
