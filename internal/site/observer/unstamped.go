package observer

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A disk that has run only below deployment version 4 has no start count. Its peers may run the previous release, which
// understands no query, so its node cannot wait for observers. But it may also be a snapshot from before the upgrade.
// So the node ignores each peer of its site until that has shown that the deployment is still below version 4.

// firstStartCount is that of an unstamped disk which has missed the change to version 4. No observer can have it.
const firstStartCount = 1

func (g *Gate) isUnstamped() bool { return g.record.StartCount == 0 }

// AdmitsMessage reports whether the node's other actors may receive a message from sender. Any goroutine may call it.
func (g *Gate) AdmitsMessage(sender kv.NodeID) bool {
	if !g.IsOpen() {
		return false
	}
	unchecked := g.uncheckedPeers.Load()
	return unchecked == nil || !slices.Contains(*unchecked, sender)
}

func (g *Gate) isCheckingPeers() bool { return g.uncheckedPeers.Load() != nil }

// openUnstamped takes the stored state. That of an empty or newly initialized disk has version 1.
func (g *Gate) openUnstamped(state *wire.SiteState) {
	// No peer sends heartbeats to a node that has not been added, so it would never answer the log queries for which
	// a restored member waits. Without a replica, it can answer only what an empty disk would.
	isSpare := !slices.Contains(state.ListLocalNodes(), g.config.Self) && len(g.log.GetGroups()) == 0
	if state.Version > 1 && !state.Allows(version.V4) && !isSpare {
		g.state = state
		g.uncheckedPeers.Store(new(state.ListLocalNodes()))
		g.admitPeer(g.config.Self)
	}
	g.wait = nil
	g.isOpen.Store(true)
}

func (g *Gate) admitPeer(peer kv.NodeID) {
	if unchecked := *g.uncheckedPeers.Load(); slices.Contains(unchecked, peer) {
		g.uncheckedPeers.Store(new(slices.DeleteFunc(slices.Clone(unchecked), func(node kv.NodeID) bool { return node == peer })))
	}
}

func (g *Gate) checkHeartbeat(from kv.NodeID, heartbeat *wire.Heartbeat) {
	if version.Deployment(heartbeat.Settings.GetBinaryVersion()) < version.V4 || heartbeat.StateVersion <= g.state.Version {
		g.admitPeer(from)
	} else {
		g.recordContact(from)
	}
}

func (g *Gate) checkQueryReply(from kv.NodeID, reply *wire.ObserverReply) {
	switch {
	case reply.Stamp != nil:
		g.failAsReverted(from, reply.Stamp, &wire.DiskStamp{})
	case reply.State == nil || !reply.State.Allows(version.V4):
		g.admitPeer(from)
	case !g.AdmitsMessage(from) && g.isUnstamped():
		// The peer may be no observer. With a start count, the next start asks those.
		g.record = &wire.StartRecord{StartCount: firstStartCount}
		g.saveRecord(func() { g.env.Fail(ErrRestartNeeded) })
	}
}
