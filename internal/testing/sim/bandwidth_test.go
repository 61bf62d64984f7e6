package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// lowBytesPerSecond is less than the heartbeats of a site's groups need.
const lowBytesPerSecond = 300

// requireLastingProgress requires resolutions within the time of P3 and writes through all of gateways, for several hold times of a stalled link.
func (s *simulation) requireLastingProgress(p *process, gateways []*machine, faultName string) {
	for endTime := s.now + 15*time.Second; s.now < endTime; p.sleep(500 * time.Millisecond) {
		s.requireWatermarkProgress(p, gateways, faultName)
	}
	s.requireWritesOn(p, gateways)
}

func TestSiteServesBesideNodeWithLittleBandwidth(t *testing.T) {
	runSeeds(t, Options{hasLargePrimary: true}, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		members := s.listMembers(east)
		slow := drawElement(s, members...)
		limitsInbound, limitsOutbound := s.options.Seed%3 != 0, s.options.Seed%3 != 1
		defer s.limitBandwidth(lowBytesPerSecond, func(c connection) bool {
			return c.lane != wire.ControlLane && (limitsInbound && c.to == slow || limitsOutbound && c.from == slow)
		})()
		s.requireLastingProgress(p, slices.DeleteFunc(members, func(m *machine) bool { return m == slow }), "lack of bandwidth")
	}, 6, "slow frame")
}

func TestEveryNodeCommitsWithSlowLinks(t *testing.T) {
	runOnLargePrimarySeeds(t, 3, Options{}, func(s *simulation, p *process) {
		members := s.listMembers(east)
		defer s.limitBandwidth(lowBytesPerSecond, func(c connection) bool {
			return c.lane != wire.ControlLane && areInOnePair(members, c.from, c.to)
		})()
		s.requireLastingProgress(p, members, "slow link")
	})
}

// areInOnePair divides members into disjoint pairs.
func areInOnePair(members []*machine, from, to *machine) bool {
	fromIndex, toIndex := slices.Index(members, from), slices.Index(members, to)
	return fromIndex >= 0 && toIndex >= 0 && fromIndex/2 == toIndex/2
}

func TestEveryNodeCommitsWithFlappingLinks(t *testing.T) {
	runOnLargePrimarySeeds(t, 3, Options{}, func(s *simulation, p *process) {
		members := s.listMembers(east)
		defer s.dropMessages(func(from, to *machine, _ wire.Message) bool {
			return areInOnePair(members, from, to) && s.now%(800*time.Millisecond) < 600*time.Millisecond
		})()
		s.requireLastingProgress(p, members, "flapping link")
	})
}

func TestWritesSurviveFailedConnectionsOfAllPrimaryNodes(t *testing.T) {
	runOnDeployments(t, 2, siteShape{3, 3}, func(s *simulation, p *process) {
		primary, standby := s.listMachines(east), s.listMachines(west)
		for offset := range standby {
			isCut := func(from, to *machine) bool {
				index := slices.Index(primary, from)
				return index >= 0 && to == standby[(index+offset)%len(standby)]
			}
			// The offsets cut both directions, the one to the standby, and the one back.
			heal := s.dropMessages(func(from, to *machine, _ wire.Message) bool {
				return offset != 2 && isCut(from, to) || offset != 1 && isCut(to, from)
			})
			p.sleep(s.scenario.deployment.LagLimit.Duration + 5*time.Second)
			s.requireWritesOn(p, primary)
			if nodes := primary[0].getStatus().Nodes; !slices.Equal(nodes[0].ForwardedPeers, []uint32{uint32(standby[offset].settings.ID)}) {
				s.fail("forwarding", "the status {%v} does not name the failed link to node %d", nodes[0], standby[offset].settings.ID)
			}
			heal()
			p.sleep(5 * time.Second)
		}
	})
}
