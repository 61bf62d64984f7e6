package observer

import (
	"maps"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// peerWait is the content of the last query of another node of the site.
type peerWait struct {
	awaitedObservers []uint32
	expiry           time.Duration
}

// listAwaitedObservers returns the silent observers of a closed Gate, once they have had time to answer.
func (g *Gate) listAwaitedObservers() []uint32 {
	switch {
	case g.wait == nil || g.state == nil || g.wait.isOverridden || !g.hasTimedOut():
		return nil
	case g.isVouchedFor():
		return encodeNodes(g.registrations.listSilentObservers(g.listRegistrars(), true))
	default:
		return encodeNodes(g.wait.answers.listSilentObservers(g.observers, true))
	}
}

// ListWaitingNodes returns the nodes of the site that are known to wait for observers. This node comes first.
func (g *Gate) ListWaitingNodes() (nodes []*pb.WaitingNode) {
	if awaited := g.listAwaitedObservers(); len(awaited) > 0 {
		nodes = append(nodes, &pb.WaitingNode{Id: uint32(g.config.Self), AwaitedObservers: awaited})
	}
	for _, node := range slices.Sorted(maps.Keys(g.peerWaits)) {
		if wait := g.peerWaits[node]; len(wait.awaitedObservers) > 0 && g.env.Now() < wait.expiry {
			nodes = append(nodes, &pb.WaitingNode{Id: uint32(node), AwaitedObservers: wait.awaitedObservers})
		}
	}
	return nodes
}

func (g *Gate) maybeLogWait() {
	if awaited := g.listAwaitedObservers(); len(awaited) > 0 && !g.wait.hasWarned {
		g.wait.hasWarned = true
		g.env.Logger().Warn("the node neither votes nor answers until more observers vouch for its disk; see `plimsoll status`", "silent_observers", awaited)
	}
}
