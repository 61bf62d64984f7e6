package transport

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newCrossSiteHello(binaryVersion version.Deployment, lane wire.Lane) hello {
	request := validHello
	request.Version, request.BinaryVersion, request.Lane = binaryVersion, uint32(binaryVersion), lane
	request.Site, request.IsCrossSite, request.Address = "west", true, "127.0.0.1:1"
	return request
}

func listKinds(messages []wire.Message) (kinds []wire.Kind) {
	for _, message := range messages {
		kinds = append(kinds, message.Kind())
	}
	return kinds
}

// readKinds reads frames until count messages have arrived.
func readKinds(t *testing.T, stream io.Reader, count int) []wire.Kind {
	var delivery Delivery
	for frames := (frameReader{source: stream}); len(delivery.Messages) < count; {
		_, err := frames.readMessages(&delivery)
		require.NoError(t, err)
	}
	return listKinds(delivery.Messages)
}

func TestOlderBinaryOfOtherSiteExchangesOnlyArbitration(t *testing.T) {
	offered := []wire.Message{&wire.StreamAck{}, &wire.LeaseGrant{}, &wire.DigestVector{}, &wire.CrossSiteHeartbeat{}}
	for binaryVersion, expected := range map[version.Deployment][]wire.Kind{
		version.V3: listKinds(offered[3:]),
		version.V4: listKinds([]wire.Message{offered[1], offered[3]}),
	} {
		t.Run(fmt.Sprint("binary version ", binaryVersion), func(t *testing.T) {
			settings := newTestConfig(2)
			settings.Site, settings.Gate = "east", version.NewGate(version.V4)
			node := startNode(t, settings)
			stream, reply, err := dialNode(t, node, nil, newCrossSiteHello(binaryVersion, wire.ControlLane))
			require.NoError(t, err)
			require.Empty(t, reply.Refusal)
			settings.Gate.Raise(version.Latest)
			node.DisconnectOlderPeers()

			writeFrame(t, stream, encodeFrame(offered...))
			for _, kind := range expected {
				require.Equal(t, kind, receiveValue(t, node.received[wire.ControlLane]).message.Kind())
			}
			node.sendMessages(1, offered...)
			require.Equal(t, expected, readKinds(t, stream, len(expected)))
			require.Contains(t, node.ListRefusals()[1], "upgrade it")

			for lane, isRefused := range map[wire.Lane]bool{wire.ControlLane: false, wire.DataLane: true, wire.BulkLane: true} {
				_, reply, err = dialNode(t, node, nil, newCrossSiteHello(binaryVersion, lane))
				require.NoError(t, err)
				require.Equal(t, isRefused, reply.Refusal != "", "lane %d: %s", lane, reply.Refusal)
			}
		})
	}
}

// An earlier binary refuses a hello with a version above its own.
func TestDialOfWitnessAnnouncesOldestVersion(t *testing.T) {
	listener, node := listenOnLoopback(t), startNode(t, newTestConfig(1))
	node.SetWitness(listener.Addr().String())
	node.sendMessages(kv.WitnessNode, &wire.WitnessProbe{})
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	request, err := readHandshake[hello](socket)
	require.NoError(t, err)
	require.Equal(t, version.V3, request.Version)
}
