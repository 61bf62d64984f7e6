package multiraft

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const catchUpEntryBytes = 32 << 10

// proposeForTicks makes node 1 propose entryCount entries in each tick.
func (g *testGroup) proposeForTicks(tickCount, entryCount int) {
	data := make([]byte, catchUpEntryBytes)
	for range tickCount {
		for range entryCount {
			g.nodes[1].replica.Propose(data)
		}
		g.advance(timing.TickInterval)
	}
}

// startCatchUp returns a group whose node 3 has begun to fetch 16 MiB of log.
func startCatchUp(t *testing.T) *testGroup {
	g := startGroup(t)
	g.isolate(3)
	g.proposeForTicks(64, 8)
	g.heal()
	for elapsed := time.Duration(0); len(g.nodes[3].applied) == 0; elapsed += timing.TickInterval {
		if g.advance(timing.TickInterval); elapsed > settleTime {
			t.Fatal("node 3 has applied no entry")
		}
	}
	return g
}

func (g *testGroup) measureBytesInFlight() int {
	progress := g.nodes[1].replica.raft.ListFollowers()[1]
	return int(progress.Next-progress.Match-1) * catchUpEntryBytes
}

func TestCatchUpWaitsForAcknowledgment(t *testing.T) {
	g := startCatchUp(t)
	g.nodes[3].isLogStalled = true
	g.advance(timing.CatchUpAckTimeout * 3 / 4)
	if byteCount := g.measureBytesInFlight(); byteCount != catchUpWindowBytes {
		t.Fatalf("%d bytes are in flight, expected %d", byteCount, catchUpWindowBytes)
	}
}

func TestCatchUpExceedsTheWriteRateWithoutAcknowledgment(t *testing.T) {
	const tickCount, entryCount = 10, 4
	g := startCatchUp(t)
	g.nodes[3].isLogStalled = true
	g.proposeForTicks(tickCount, entryCount)
	if byteCount, expected := g.measureBytesInFlight(), tickCount*entryCount*catchUpEntryBytes*3/2; byteCount < expected {
		t.Fatalf("%d bytes are in flight, expected at least %d", byteCount, expected)
	}
}

func TestCatchUpSurvivesLostMessages(t *testing.T) {
	g := startCatchUp(t)
	g.nodes[3].isIsolated = true
	g.advance(timing.CatchUpAckTimeout / 2)
	g.heal()
	g.advance(4 * settleTime)
	if actual, expected := len(g.nodes[3].applied), len(g.nodes[1].applied); actual != expected {
		t.Fatalf("node 3 has applied %d entries, expected %d", actual, expected)
	}
}

func TestCatchUpIsNotPacedIfMajorityNeedsTheFollower(t *testing.T) {
	// At the paced rate, 128 MiB take 10 s.
	const tickCount, entryCount, timeout = 512, 8, 3 * time.Second
	g := startGroup(t)
	g.isolate(3)
	g.proposeForTicks(tickCount, entryCount)
	g.heal()
	g.advance(time.Second)
	if count := len(g.nodes[3].applied); count == 0 || count > tickCount*entryCount/4 {
		t.Fatalf("node 3 has applied %d entries beside a current majority, expected a paced catch-up", count)
	}
	g.isolate(2)
	g.proposeForTicks(1, 1)
	g.advance(timeout)
	if actual, expected := len(g.nodes[1].applied), tickCount*entryCount+1; actual != expected {
		t.Fatalf("the leader has applied %d entries after %v, expected %d", actual, timeout, expected)
	}
}
