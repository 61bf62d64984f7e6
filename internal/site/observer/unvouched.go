package observer

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A site whose nodes all wait for the external vote may have been reverted as a whole. Its nodes run unvouched meanwhile:
// they elect leaders and resolve transactions, as restored disks do before their check, but exchange messages
// only with each other. Their agents change no state, and their gateways refuse clients (wire.Liveness.IsUnvouched).

// MayRun reports whether the node's other actors get events. Any goroutine may call it.
func (g *Gate) MayRun() bool { return g.IsOpen() || g.unvouchedPeers.Load() != nil }

// MayContact reports whether those actors may exchange messages with node. Any goroutine may call it.
func (g *Gate) MayContact(node kv.NodeID) bool {
	if g.IsOpen() {
		return true
	}
	peers := g.unvouchedPeers.Load()
	return peers != nil && (node == g.config.Self || slices.Contains(*peers, node))
}

// lacksOnlyExternalVote is for a closed Gate.
func (g *Gate) lacksOnlyExternalVote() bool {
	answers := &g.wait.answers
	return g.hasTimedOut() && g.state.HasStoredVersion(version.V5) && answers.getExternalVote(g.observers, true) == noAnswer &&
		!slices.ContainsFunc(g.observers.local, func(node kv.NodeID) bool { return answers.votes[node] != weakApproval })
}

// listPossiblePeers includes the configured nodes that are no members. They may have joined since a snapshot, and have later commits.
func (g *Gate) listPossiblePeers() []kv.NodeID {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.state.ListLocalNodes(), g.config.ConfiguredNodes))))
	return slices.DeleteFunc(nodes, func(node kv.NodeID) bool { return node == g.config.Self })
}

// listWaitingPeers returns the nodes of the site that have recently answered that they wait too.
func (g *Gate) listWaitingPeers() []kv.NodeID {
	return slices.DeleteFunc(g.listPossiblePeers(), func(node kv.NodeID) bool {
		replyTime, isWaiting := g.wait.waitingPeers[node]
		return !isWaiting || g.env.Now()-replyTime >= timing.NodeSilenceTimeout
	})
}

func (g *Gate) maybeRunUnvouched() {
	if g.record.HasRunUnvouched || !g.lacksOnlyExternalVote() || len(g.listWaitingPeers()) < len(g.listPossiblePeers()) {
		return
	}
	g.record.HasRunUnvouched = true
	g.saveRecord(func() {
		if g.wait != nil && !g.wait.isRestarting {
			g.env.Logger().Info("the whole site waits for the external vote; it elects leaders meanwhile, and serves no client")
			g.unvouchedPeers.Store(new(g.listWaitingPeers()))
		}
	})
}

func (g *Gate) updateUnvouchedPeers() {
	if g.unvouchedPeers.Load() != nil {
		g.unvouchedPeers.Store(new(g.listWaitingPeers()))
	}
}

// removeWaitingPeer ends the contact with a node that may serve clients. It must not get this node's votes or rows.
func (g *Gate) removeWaitingPeer(node kv.NodeID) {
	if g.wait != nil {
		delete(g.wait.waitingPeers, node)
		g.updateUnvouchedPeers()
	}
}

// maybeSendUnvouchedStamp lets the site notice a revert of what this node writes while it runs unvouched.
// The external observers must keep the stamp from before, which is the one that they are asked to vouch for.
func (g *Gate) maybeSendUnvouchedStamp() {
	if g.wait == nil || g.unvouchedPeers.Load() == nil {
		return
	}
	stamp := &wire.DiskStamp{StartCount: g.foundStamp.StartCount, LogPosition: g.log.GetStats().Position}
	for _, node := range g.observers.local {
		g.sendRequest(node, &wire.ObserverRequest{Step: wire.ObserverRequest_REFRESH, Nonce: g.nonce, Stamp: stamp, IsUnvouched: true})
	}
}
