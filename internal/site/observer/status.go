package observer

import (
	"maps"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// peerWait is the content of the last query of another node of the site.
type peerWait struct {
	awaitedObservers, awaitedDisks []uint32
	expiry                         time.Duration
}

func isBlocked(node *pb.WaitingNode) bool {
	return len(node.AwaitedObservers)+len(node.AwaitedDisks) > 0
}

// describeWait returns the silent observers and the pending disks of a closed Gate, once they have had time to answer.
func (g *Gate) describeWait() *pb.WaitingNode {
	waiting := &pb.WaitingNode{Id: uint32(g.config.Self)}
	if g.wait == nil || g.state == nil || !g.hasTimedOut() {
		return waiting
	}
	isStepOverdue := g.env.Now()-g.wait.stepStartedAt >= timing.ObserverReplyTimeout
	switch {
	case g.isVouchedFor() && g.stamp == nil:
		if isStepOverdue {
			waiting.AwaitedDisks = []uint32{waiting.Id}
		}
	case g.wait.isOverridden:
	case g.isVouchedFor():
		for _, node := range g.registrations.listSilentObservers(g.listRegistrars(), true) {
			if !g.isAnswering(node) {
				waiting.AwaitedObservers = append(waiting.AwaitedObservers, uint32(node))
			} else if isStepOverdue {
				waiting.AwaitedDisks = append(waiting.AwaitedDisks, uint32(node))
			}
		}
	default:
		waiting.AwaitedObservers = encodeNodes(g.wait.answers.listSilentObservers(g.observers, true))
	}
	return waiting
}

// ListWaitingNodes returns the nodes of the site whose start is known to be blocked. This node comes first.
func (g *Gate) ListWaitingNodes() (nodes []*pb.WaitingNode) {
	if waiting := g.describeWait(); isBlocked(waiting) {
		nodes = append(nodes, waiting)
	}
	for _, node := range slices.Sorted(maps.Keys(g.peerWaits)) {
		wait := g.peerWaits[node]
		if waiting := (&pb.WaitingNode{Id: uint32(node), AwaitedObservers: wait.awaitedObservers, AwaitedDisks: wait.awaitedDisks}); isBlocked(waiting) && g.env.Now() < wait.expiry {
			nodes = append(nodes, waiting)
		}
	}
	return nodes
}

func (g *Gate) maybeLogWait() {
	waiting := g.describeWait()
	if !isBlocked(waiting) || g.wait.hasWarned {
		return
	}
	if g.wait.hasWarned = true; len(waiting.AwaitedDisks) > 0 {
		g.env.Logger().Warn("the node's start is not durable yet, because a disk is full or slow; see `plimsoll status`", "awaited_disks", waiting.AwaitedDisks)
	} else {
		g.env.Logger().Warn("the node serves nothing until more observers vouch for its disk; see `plimsoll status`", "silent_observers", waiting.AwaitedObservers)
	}
}
