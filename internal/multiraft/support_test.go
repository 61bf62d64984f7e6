package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

const (
	testShard kv.ShardID = 0
	// settleTime covers a startup check, an election and a heartbeat.
	settleTime = time.Second
)

// testNode is an actor that hosts one replica, and is that replica's state machine.
type testNode struct {
	*Host
	env     *actortest.Env
	log     *memlog.Log
	replica *Replica
	applied []string

	isLogStalled, isIsolated bool
	relayed                  []*wire.Relay
}

func (n *testNode) Receive(from kv.NodeID, message wire.Message) { n.Host.Receive(from, message) }
func (n *testNode) Apply(_ uint64, data []byte)                  { n.applied = append(n.applied, string(data)) }
func (*testNode) SetLeading(bool)                                {}

// appendDirectly reports whether the node's Appender has handled message.
func (n *testNode) appendDirectly(from kv.NodeID, message wire.Message) bool {
	messages := []wire.Message{message}
	if n.appender != nil {
		n.appender.HandleMessages(from, messages)
	}
	return messages[0] == nil
}

// testGroup is a Raft group on the nodes 1 to 3. A message or a log write takes at most one tick.
type testGroup struct {
	*testing.T
	nodes map[kv.NodeID]*testNode
}

var nodeIDs = []kv.NodeID{1, 2, 3}

// startGroup returns a group that node 1 leads.
func startGroup(t *testing.T) *testGroup {
	g := &testGroup{t, map[kv.NodeID]*testNode{}}
	for _, id := range nodeIDs {
		log := memlog.New()
		log.Append(Bootstrap(testShard, id, nodeIDs), nil)
		log.Sync()
		g.startNode(id, log)
	}
	g.advance(settleTime)
	g.requireLeaders(1)
	return g
}

// startNode starts node id on log, in place of any running instance.
func (g *testGroup) startNode(id kv.NodeID, log *memlog.Log) {
	g.Helper()
	seed := uint64(id)
	if previous := g.nodes[id]; previous != nil {
		seed = previous.env.Random()
	}
	n := &testNode{env: actortest.NewEnv(seed), log: log}
	n.Host = NewHost(n.env, log, id)
	n.SetAppender(NewAppender(log, n.env.PostMessages, func(relay *wire.Relay) { n.relayed = append(n.relayed, relay) }))
	n.site.Nodes = nodeIDs
	var err error
	if n.replica, err = n.OpenReplica(testShard, nil, n); err != nil {
		g.Fatal(err)
	}
	g.nodes[id] = n
}

func (g *testGroup) advance(duration time.Duration) {
	for range duration / timing.TickInterval {
		for _, id := range nodeIDs {
			n := g.nodes[id]
			if !n.isLogStalled {
				n.log.Sync()
			}
			n.env.Advance(n, timing.TickInterval)
			for _, sent := range actortest.Take[wire.Message](n.env) {
				if target := g.nodes[sent.To]; !n.isIsolated && !target.isIsolated && !target.appendDirectly(id, sent.Message) {
					target.env.Deliver(target, id, sent.Message)
				}
			}
		}
	}
}

// isolate disconnects node id, which does not notice, and makes the others consider it dead.
func (g *testGroup) isolate(id kv.NodeID) {
	g.nodes[id].isIsolated = true
	for _, other := range nodeIDs {
		if other != id {
			g.nodes[other].SetLiveness(&wire.Liveness{Dead: []uint32{uint32(id)}})
		}
	}
}

func (g *testGroup) heal() {
	for _, n := range g.nodes {
		n.isIsolated, n.isLogStalled = false, false
		n.SetLiveness(&wire.Liveness{})
	}
}

func (g *testGroup) propose(id kv.NodeID, data string) {
	g.Helper()
	if !g.nodes[id].replica.Propose([]byte(data)) {
		g.Fatalf("node %d refused the proposal %q", id, data)
	}
	g.advance(settleTime)
}

func (g *testGroup) requireLeaders(expected ...kv.NodeID) {
	g.Helper()
	leaders := slices.DeleteFunc(slices.Clone(nodeIDs), func(id kv.NodeID) bool { return !g.nodes[id].replica.IsLeading() })
	if !slices.Equal(leaders, expected) {
		g.Fatalf("the leading nodes are %v, expected %v", leaders, expected)
	}
}

func (g *testGroup) requireApplied(ids []kv.NodeID, expected ...string) {
	g.Helper()
	for _, id := range ids {
		if applied := g.nodes[id].applied; !slices.Equal(applied, expected) {
			g.Fatalf("node %d has applied %q, expected %q", id, applied, expected)
		}
	}
}

// syncLog makes the pending writes durable, and sends the responses that wait for them.
func (n *testNode) syncLog() {
	n.env.Flush(n)
	n.log.Sync()
	n.env.Flush(n)
}
