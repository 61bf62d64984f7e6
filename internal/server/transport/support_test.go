package transport

import (
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

const (
	testTimeout      = 20 * time.Second
	testDeploymentID = "test"
)

type receivedMessage struct {
	from    kv.NodeID
	message wire.Message
}

// testNode is a Transport on a loopback port, with channels as its Handler.
type testNode struct {
	*Transport
	address  string
	outbox   *Outbox
	received [laneCount]chan receivedMessage
	lost     chan kv.NodeID
	// stalledNode is the argument of the latest ReportDataStall.
	stalledNode atomic.Uint32
}

func (n *testNode) NewReceiver() Receiver {
	return func(delivery Delivery) {
		for _, message := range delivery.Messages {
			select {
			case n.received[delivery.Lane] <- receivedMessage{delivery.From, message}:
			case <-n.lifetime.Done():
			}
		}
	}
}

func (n *testNode) ReportConnectionLost(node kv.NodeID) {
	select {
	case n.lost <- node:
	default:
	}
}

func (n *testNode) ReportDataStall(node kv.NodeID) { n.stalledNode.Store(uint32(node)) }

func newTestConfig(node kv.NodeID) Config {
	return Config{Node: node, DeploymentID: testDeploymentID, Logger: slog.New(slog.DiscardHandler)}
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startNode(t testing.TB, settings Config) *testNode {
	n := startRecoveringNode(t, settings)
	n.StartDelivery()
	return n
}

// startRecoveringNode does not call StartDelivery.
func startRecoveringNode(t testing.TB, settings Config) *testNode {
	listener := listenOnLoopback(t)
	n := &testNode{address: listener.Addr().String(), lost: make(chan kv.NodeID, 64)}
	for lane := range n.received {
		n.received[lane] = make(chan receivedMessage)
	}
	n.Transport = New(settings, n)
	n.outbox = n.NewOutbox()
	n.Serve(listener)
	t.Cleanup(n.Close)
	return n
}

// startPair returns node 1 with the address of node 2, and node 2.
func startPair(t testing.TB, useTLS, crossSite bool) (sender, receiver *testNode) {
	first, second := newTestConfig(1), newTestConfig(2)
	if useTLS {
		credentials := createCredentials(t)
		first.Authenticator, second.Authenticator = credentials[1], credentials[2]
	}
	sender, receiver = startNode(t, first), startNode(t, second)
	sender.SetPeer(2, receiver.address, crossSite)
	return sender, receiver
}

// createCredentials returns the credentials of nodes 1 to 3 under a new authority.
func createCredentials(t testing.TB) map[kv.NodeID]*security.Credentials {
	t.Helper()
	deployment := &config.Config{DeploymentID: testDeploymentID}
	deployment.Security.TLSDirectory = filepath.Join(t.TempDir(), "tls")
	for id := range kv.NodeID(3) {
		const address = "127.0.0.1:1"
		deployment.Nodes = append(deployment.Nodes, config.Node{ID: id + 1, PeerAddress: address, ClientAddress: address, HTTPAddress: address})
	}
	if err := security.CreateCertificates(deployment); err != nil {
		t.Fatal(err)
	}
	result := map[kv.NodeID]*security.Credentials{}
	for _, node := range deployment.Nodes {
		credentials, err := security.LoadCredentials(deployment, node.ID)
		if err != nil {
			t.Fatal(err)
		}
		result[node.ID] = credentials
	}
	return result
}

func (n *testNode) sendMessages(to kv.NodeID, messages ...wire.Message) {
	for _, message := range messages {
		n.outbox.Add(to, message)
	}
	n.outbox.Flush()
}

func receiveValue[Value any](t testing.TB, channel <-chan Value) Value {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("received nothing within %s", testTimeout)
		panic("unreachable")
	}
}

var waitUntil = poll.Poller{Timeout: testTimeout, Interval: time.Millisecond}.WaitUntil
