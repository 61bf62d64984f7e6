package sim

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func isForwarded(_, _ *machine, message wire.Message) bool {
	_, matches := message.(*wire.Forwarded)
	return matches
}

// requireWritesOn commits a transaction of many keys through each of gateways.
func (s *simulation) requireWritesOn(p *process, gateways []*machine) {
	var keys [][]byte
	for index := range 40 {
		keys = append(keys, formatKey(paddingPrefix, index))
	}
	for _, m := range gateways {
		if !s.tryPut(p, m, keys...) {
			s.fail("forwarding", "a write through node %d fails; its status is {%v}", m.settings.ID, m.getStatus())
		}
	}
}

// forbidForwarding fails the run if a wire.Forwarded is sent before the returned function is called.
func (s *simulation) forbidForwarding() (allow func()) {
	return s.dropMessages(func(from, to *machine, message wire.Message) bool {
		if isForwarded(from, to, message) {
			s.fail("forwarding", "node %d sent {%v}, expected no forwarded message", from.settings.ID, message)
		}
		return false
	})
}

func TestEveryNodeCommitsWithFailedLinks(t *testing.T) {
	// The arguments are indexes into the primary's nodeCount members.
	for name, isCut := range map[string]func(from, to, nodeCount int) bool{
		"one direction of a ring":   func(from, to, nodeCount int) bool { return to == (from+1)%nodeCount },
		"all but those of one node": func(from, to, _ int) bool { return from != 3 && to != 3 },
	} {
		t.Run(name, func(t *testing.T) {
			runOnLargePrimarySeeds(t, 2, Options{}, func(s *simulation, p *process) {
				members := s.machines[:len(s.monitor.siteStates[east].ListLocalNodes())]
				heal := s.dropMessages(func(from, to *machine, _ wire.Message) bool {
					fromIndex, toIndex := slices.Index(members, from), slices.Index(members, to)
					return fromIndex >= 0 && toIndex >= 0 && isCut(fromIndex, toIndex, len(members))
				})
				s.requireResolution(p, members[0])
				s.requireWritesOn(p, members)
				status := members[0].getStatus()
				if !slices.ContainsFunc(status.Nodes, func(node *pb.NodeStatus) bool { return slices.Contains(node.ForwardedPeers, 1) }) {
					s.fail("forwarding", "the status {%v} names no failed link to node 1", status)
				}
				heal()
				p.sleep(time.Second)
				defer s.forbidForwarding()()
				p.sleep(time.Second)
			})
		})
	}
}

func TestRouteMovesWhenItsIntermediateDies(t *testing.T) {
	runOnLargePrimarySeeds(t, 2, Options{}, func(s *simulation, p *process) {
		var intermediate *machine
		defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
			if from == s.machines[0] && isForwarded(from, to, message) {
				intermediate = to
			}
			return false
		})()
		defer s.cutNodeLink(1, 2)()
		p.sleep(time.Second)
		intermediate.crash(false)
		defer intermediate.start()
		s.requireResolution(p, s.machines[1])
		s.requireWritesOn(p, s.machines[:2])
	})
}
