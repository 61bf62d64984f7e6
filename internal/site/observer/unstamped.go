package observer

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A disk that has run only below deployment version 4 has no start count. It may be a snapshot from before
// an upgrade, or its peers may run the previous release, which understands no query. So its node queries only
// those that show a newer binary, and waits for nobody who stays silent. Any stamp that they remember is a revert.

// IsUnstamped reports whether the disk has no start count.
func (g *Gate) IsUnstamped() bool { return g.record.StartCount == 0 }

// mayOpenUnstamped takes a running peer as proof only that the deployment is still below version 4. Above, it may be no observer.
func (g *Gate) mayOpenUnstamped() bool {
	return g.wait.hasRunningPeer && !g.state.Allows(version.V4) || g.env.Now()-g.wait.startedAt >= timing.FirstContactTimeout
}

// receiveWhileUnstamped handles a message that is no part of this protocol.
func (g *Gate) receiveWhileUnstamped(from kv.NodeID, message wire.Message) {
	heartbeat, isHeartbeat := message.(*wire.Heartbeat)
	switch {
	case !isHeartbeat:
	case version.Deployment(heartbeat.Settings.GetBinaryVersion()) >= version.V4:
		g.recordContact(from)
	default:
		g.wait.hasRunningPeer = true
	}
}
