package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestMessagesOfOneShardArriveInOrder(t *testing.T) {
	const shardCount, messagesPerShard = 64, 200
	for _, useTLS := range []bool{false, true} {
		for _, crossSite := range []bool{false, true} {
			t.Run(fmt.Sprintf("tls=%t,crossSite=%t", useTLS, crossSite), func(t *testing.T) {
				sender, receiver := startPair(t, useTLS, crossSite)
				spreadShards(t, sender, receiver)
				for index := range uint64(messagesPerShard) {
					for shard := range uint32(shardCount) {
						sender.outbox.Add(2, &wire.Raft{Shard: shard, Index: index, Context: make([]byte, index)})
					}
					sender.outbox.Flush()
				}
				var nextIndexes [shardCount]uint64
				for range shardCount * messagesPerShard {
					received := receiveValue(t, receiver.received[wire.DataLane])
					message := received.message.(*wire.Raft)
					if received.from != 1 || message.Index != nextIndexes[message.Shard] {
						t.Fatalf("received index %d of shard %d from node %d, expected index %d from node 1",
							message.Index, message.Shard, received.from, nextIndexes[message.Shard])
					}
					nextIndexes[message.Shard]++
				}
				expected := sender.findPeer(2).profile.connectionCounts[wire.DataLane]
				if count := sender.GetStats(wire.DataLane).DialCount.Load(); count != uint64(expected) {
					t.Errorf("dialed %d data connections, expected %d", count, expected)
				}
				if count := sender.GetStats(wire.BulkLane).DialCount.Load(); count != 0 {
					t.Errorf("dialed %d bulk connections without a bulk message", count)
				}
			})
		}
	}
}

func TestMessageLargerThanTheQueueLimitArrivesIntact(t *testing.T) {
	sender, receiver := startPair(t, true, true)
	commits := make([]byte, 17<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(commits)
	sender.sendMessages(2, &wire.ChangeBatch{Commits: commits})
	if received := receiveValue(t, receiver.received[wire.DataLane]); !bytes.Equal(received.message.(*wire.ChangeBatch).Commits, commits) {
		t.Fatal("the received commits differ from the sent ones")
	}
}

func TestBlockedReceiverDropsDataButNotControlMessages(t *testing.T) {
	sender, receiver := startPair(t, false, true)
	message := &wire.ChangeBatch{Commits: make([]byte, 1<<20)}
	connection := sender.findPeer(2).connections[wire.DataLane][0]
	for range 100 {
		sender.sendMessages(2, message)
		connection.mutex.Lock()
		queuedBytes := connection.queue.byteCount
		connection.mutex.Unlock()
		if limit := crossSiteProfile.queueBytes[wire.DataLane] + 2<<20; queuedBytes > limit {
			t.Fatalf("the queue holds %d bytes, expected at most %d", queuedBytes, limit)
		}
	}
	if sender.GetStats(wire.DataLane).DroppedBytes.Load() == 0 {
		t.Error("100 MiB were sent to a blocked receiver and nothing was dropped")
	}
	sender.sendMessages(2, &wire.EpochRequest{Sequence: 7})
	receiveValue(t, receiver.received[wire.ControlLane])
}

func TestClosedControlConnectionIsReportedAtBothEnds(t *testing.T) {
	for _, closesSender := range []bool{false, true} {
		sender, receiver := startPair(t, false, false)
		sender.sendMessages(2, &wire.EpochRequest{})
		receiveValue(t, receiver.received[wire.ControlLane])
		closed, survivor := receiver, sender
		if closesSender {
			closed, survivor = sender, receiver
		}
		closed.Close()
		if node := receiveValue(t, survivor.lost); node != closed.config.Node {
			t.Errorf("node %d was reported as lost, expected node %d", node, closed.config.Node)
		}
	}
}

func TestNodesOfOneSiteShareASocketWithoutLosingMessages(t *testing.T) {
	const messageCount = 100
	for _, useTLS := range []bool{false, true} {
		lower, higher := startPair(t, useTLS, false)
		higher.SetPeer(1, lower.address, false)
		// The higher node dials first, so that it has to move while it is sending.
		for sequence := range uint64(messageCount) {
			higher.sendMessages(1, &wire.EpochRequest{Sequence: sequence})
			if sequence == 0 {
				receiveValue(t, lower.received[wire.ControlLane])
				lower.sendMessages(2, &wire.EpochRequest{})
			}
		}
		receiveValue(t, higher.received[wire.ControlLane])
		for range messageCount - 1 {
			receiveValue(t, lower.received[wire.ControlLane])
		}
		waitUntil(t, "the higher node's socket is closed", func() bool {
			lower.mutex.Lock()
			defer lower.mutex.Unlock()
			return len(lower.inbound) == 0
		})
		higher.sendMessages(1, &wire.EpochRequest{Sequence: messageCount})
		receiveValue(t, lower.received[wire.ControlLane])
		if dialCount := higher.GetStats(wire.ControlLane).DialCount.Load(); dialCount != 1 || len(lower.lost)+len(higher.lost) != 0 {
			t.Fatalf("%d dials and %d reported losses, expected 1 and 0", dialCount, len(lower.lost)+len(higher.lost))
		}
		closed, survivor := lower, higher
		if useTLS {
			closed, survivor = higher, lower
		}
		closed.Close()
		receiveValue(t, survivor.lost)
	}
}

func TestSenderRedialsAReplacedPeer(t *testing.T) {
	sender, receiver := startPair(t, false, false)
	sender.sendMessages(2, &wire.EpochRequest{Sequence: 1})
	receiveValue(t, receiver.received[wire.ControlLane])
	replacement := startNode(t, newTestConfig(2))
	sender.SetPeer(2, replacement.address, false)
	receiver.Close()
	receiveValue(t, sender.lost)
	sender.sendMessages(2, &wire.EpochRequest{Sequence: 2})
	if sequence := receiveValue(t, replacement.received[wire.ControlLane]).message.(*wire.EpochRequest).Sequence; sequence != 2 {
		t.Errorf("received sequence %d, expected 2", sequence)
	}
}

// A peer that accepts no data looks like a silent partition to the sender's kernel.
func TestSenderAbandonsAConnectionThatMakesNoProgress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the operating system has no TCP_USER_TIMEOUT")
	}
	for _, crossSite := range []bool{false, true} {
		t.Run(fmt.Sprintf("crossSite=%t", crossSite), func(t *testing.T) { checkStallIsReported(t, crossSite) })
	}
}

func checkStallIsReported(t *testing.T, crossSite bool) {
	listener := listenOnLoopback(t)
	sender := startNode(t, newTestConfig(1))
	sender.SetPeer(2, listener.Addr().String(), crossSite)
	message := &wire.ChangeBatch{Commits: make([]byte, 1<<20)}
	for range 32 {
		sender.sendMessages(2, message)
	}
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if err := writeHandshake(socket, helloReply{BinaryVersion: uint32(version.Latest)}); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the connection is abandoned", func() bool { return sender.GetStats(wire.DataLane).DroppedBytes.Load() > 0 })
	waitUntil(t, "the stall is reported", func() bool { return sender.stalledNode.Load() == 2 })
}

func TestFilterDropsTrafficInOneDirection(t *testing.T) {
	sender, receiver := startPair(t, false, false)
	sender.SetFilter(Filter{DropTo: []kv.NodeID{2}})
	sender.sendMessages(2, &wire.EpochRequest{Sequence: 1})
	sender.SetFilter(Filter{DropFrom: []kv.NodeID{2}})
	receiver.SetFilter(Filter{DropFrom: []kv.NodeID{1}})
	sender.sendMessages(2, &wire.EpochRequest{Sequence: 2})
	waitUntil(t, "the frame is read", func() bool { return receiver.GetStats(wire.ControlLane).ReceivedBytes.Load() > 0 })
	receiver.SetFilter(Filter{DropTo: []kv.NodeID{1}})
	sender.sendMessages(2, &wire.EpochRequest{Sequence: 3})
	if sequence := receiveValue(t, receiver.received[wire.ControlLane]).message.(*wire.EpochRequest).Sequence; sequence != 3 {
		t.Errorf("received sequence %d first, expected 3", sequence)
	}
}

var validHello = hello{Version: version.Latest, BinaryVersion: uint32(version.Latest), DeploymentID: testDeploymentID, From: 1, To: 2, Lane: wire.ControlLane}

// dialNode performs a handshake without a Transport, with TLS if authenticator is not nil.
func dialNode(t *testing.T, target *testNode, authenticator Authenticator, request hello) (net.Conn, helloReply, error) {
	t.Helper()
	socket, err := net.Dial("tcp", target.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	if err := socket.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	stream := socket
	if authenticator != nil {
		stream = newTLSStream(tls.Client, socket, authenticator.PeerDialConfig(target.config.Node))
	}
	if err := writeHandshake(stream, request); err != nil {
		return nil, helloReply{}, err
	}
	reply, err := readHandshake[helloReply](stream)
	return stream, reply, err
}

func encodeFrame(messages ...wire.Message) []byte {
	frame := startFrame(nil)
	for _, message := range messages {
		frame = wire.AppendMessage(frame, message)
	}
	finishFrame(frame)
	return frame
}

func writeFrame(t *testing.T, stream net.Conn, frame []byte) {
	t.Helper()
	if _, err := stream.Write(frame); err != nil {
		t.Fatal(err)
	}
}

func TestHandshakeRefusalNamesTheCause(t *testing.T) {
	settings := newTestConfig(2)
	settings.Site, settings.Settings = "east", []FixedSetting{{Name: "shard_count", Value: "2"}}
	receiver := startNode(t, settings)
	for expected, modify := range map[string]func(*hello){
		"version 99":                func(h *hello) { h.Version = 99 },
		`deployment_id "other"`:     func(h *hello) { h.DeploymentID = "other" },
		"not node 3":                func(h *hello) { h.To = 3 },
		"node ID 2":                 func(h *hello) { h.From = 2 },
		"node 1 supports only 4":    func(h *hello) { h.Version, h.BinaryVersion = version.V4, 4 },
		"runs deployment version 3": func(h *hello) { h.Version, h.BinaryVersion = version.V3, 4 },
		"runs deployment version 1": func(h *hello) { h.Version, h.BinaryVersion = version.V1, 0 },
		"runs deployment version 2": func(h *hello) { h.Version, h.BinaryVersion = version.V2, 3 },
		"shard_count cannot change": func(h *hello) { h.Settings = []FixedSetting{{Name: "shard_count", Value: "1"}} },
		"nodes.site":                func(h *hello) { h.Site = "west" },
		"lane 0":                    func(h *hello) { h.Lane = wire.LocalLane },
		"lane 200":                  func(h *hello) { h.Lane = 200 },
	} {
		request := validHello
		modify(&request)
		if _, reply, err := dialNode(t, receiver, nil, request); err != nil || !strings.Contains(reply.Refusal, expected) {
			t.Errorf("refusal %q and error %v, expected a refusal with %q", reply.Refusal, err, expected)
		}
	}
}

func TestTLSBindsAConnectionToTheCertifiedNode(t *testing.T) {
	credentials := createCredentials(t)
	settings := newTestConfig(2)
	settings.Authenticator = credentials[2]
	receiver := startNode(t, settings)
	if _, reply, err := dialNode(t, receiver, credentials[1], validHello); err != nil || reply.Refusal != "" {
		t.Errorf("node 1 with its own certificate: refusal %q, error %v", reply.Refusal, err)
	}
	if _, reply, err := dialNode(t, receiver, credentials[3], validHello); err != nil || !strings.Contains(reply.Refusal, "certificate of node 3") {
		t.Errorf("node 1 with the certificate of node 3: refusal %q, error %v", reply.Refusal, err)
	}
	stream, reply, err := dialNode(t, receiver, nil, validHello)
	if err != nil || reply.Refusal != tlsMismatchReason {
		t.Fatalf("a connection without TLS: refusal %q, error %v", reply.Refusal, err)
	}
	if _, err := stream.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a connection without TLS stayed open after its refusal: %v", err)
	}
}

func TestOnlyTheCurrentInboundConnectionIsReportedAsLost(t *testing.T) {
	receiver := startNode(t, newTestConfig(2))
	connect := func() net.Conn {
		stream, _, err := dialNode(t, receiver, nil, validHello)
		if err != nil {
			t.Fatal(err)
		}
		return stream
	}
	deliver := func(stream net.Conn) {
		writeFrame(t, stream, encodeFrame(&wire.EpochRequest{}))
		receiveValue(t, receiver.received[wire.ControlLane])
	}
	replaced, current := connect(), connect()
	deliver(replaced)
	deliver(current)
	if _, err := io.ReadAll(replaced); err != nil {
		t.Fatalf("the replaced connection was not closed: %v", err)
	}
	abandoned := connect()
	abandoned.Close()
	deliver(current)
	if len(receiver.lost) != 0 {
		t.Fatal("a replaced or abandoned connection was reported as lost")
	}
	current.Close()
	receiveValue(t, receiver.lost)
}

func TestInvalidFrameClosesTheConnection(t *testing.T) {
	flipped := encodeFrame(&wire.EpochRequest{Sequence: 1})
	flipped[len(flipped)-1] ^= 2
	for name, frame := range map[string][]byte{
		"checksum":      flipped,
		"length":        {0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0},
		"local message": encodeFrame(&wire.Liveness{Dead: []uint32{3}}),
	} {
		t.Run(name, func(t *testing.T) {
			receiver := startNode(t, newTestConfig(2))
			stream, _, err := dialNode(t, receiver, nil, validHello)
			if err != nil {
				t.Fatal(err)
			}
			writeFrame(t, stream, frame)
			// A delivery would block, because nothing reads receiver.received.
			receiveValue(t, receiver.lost)
		})
	}
}
