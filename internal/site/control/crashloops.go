package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// crashLoops finds the nodes whose processes die before a stream or an outage log could advance on them.
type crashLoops map[kv.NodeID]nodeRun

// nodeRun follows a node from the first time that it is dead.
type nodeRun struct {
	// startTime is the last time at which the node was dead.
	startTime          time.Duration
	isAlive, isLooping bool
}

// recordLiveness starts a loop when a restarted node dies within timing.MinStableUptime, and ends it once the node has run that long.
func (loops crashLoops) recordLiveness(node kv.NodeID, isDead bool, now time.Duration) {
	switch run, isKnown := loops[node]; {
	case isDead:
		loops[node] = nodeRun{startTime: now, isLooping: run.isLooping || run.isAlive}
	case isKnown && now-run.startTime < timing.MinStableUptime:
		run.isAlive = true
		loops[node] = run
	default:
		delete(loops, node)
	}
}

// isInCrashLoop reports whether outage logs treat node as down.
func (m *shardMonitor) isInCrashLoop(node kv.NodeID) bool { return m.crashLoops[node].isLooping }
