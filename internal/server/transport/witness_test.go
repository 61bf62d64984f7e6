package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// probeWitness repeats a probe until witness has received one, because a dial drops what is queued when it ends.
func probeWitness(t *testing.T, node, witness *testNode) {
	waitUntil(t, "the witness receives a probe", func() bool {
		node.sendMessages(kv.WitnessNode, &wire.WitnessProbe{})
		select {
		case <-witness.received[wire.ControlLane]:
			return true
		case <-time.After(100 * time.Millisecond):
			return false
		}
	})
}

func startNodeAndWitness(t *testing.T) (node, witness *testNode) {
	settings := newTestConfig(1)
	// No process listens there, so replies can only use the node's socket.
	settings.Site, settings.CrossSiteAddress = "east", "node.invalid:1"
	node, witness = startNode(t, settings), startNode(t, newTestConfig(kv.WitnessNode))
	node.SetWitness(witness.address)
	probeWitness(t, node, witness)
	return node, witness
}

func TestWitnessMaySendOnlyItsOwnKinds(t *testing.T) {
	node, witness := startNodeAndWitness(t)
	witness.sendMessages(1, &wire.WitnessReport{})
	require.Equal(t, kv.WitnessNode, receiveValue(t, node.received[wire.ControlLane]).from)

	// The node would block on a delivery, which nothing reads, and so never report the loss.
	witness.sendMessages(1, &wire.CrossSiteHeartbeat{})
	require.Equal(t, kv.WitnessNode, receiveValue(t, node.lost))
}

func TestNewWitnessAddressClosesTheOldConnection(t *testing.T) {
	node, _ := startNodeAndWitness(t)
	successor := startNode(t, newTestConfig(kv.WitnessNode))
	node.SetWitness(successor.address)
	require.Equal(t, kv.WitnessNode, receiveValue(t, node.lost))
	probeWitness(t, node, successor)

	node.SetWitness("")
	require.Equal(t, kv.WitnessNode, receiveValue(t, node.lost))
	stats := node.GetStats(wire.ControlLane)
	droppedBytes := stats.DroppedBytes.Load()
	node.sendMessages(kv.WitnessNode, &wire.WitnessProbe{})
	waitUntil(t, "the probe is dropped", func() bool { return stats.DroppedBytes.Load() > droppedBytes })
	require.EqualValues(t, 2, stats.DialCount.Load())
}
