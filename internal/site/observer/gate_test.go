package observer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// firstWestNode is the lowest ID in the site "west". Lower ones are in "east".
const firstWestNode = 200

type testNode struct {
	id   kv.NodeID
	log  *memlog.Log
	env  *actortest.Env
	gate *Gate
	// state is what the node's disk has.
	state *wire.SiteState
	// isReverted means that the last process has stopped with ErrReverted.
	isReverted, isDiskStalled bool
}

type testCluster struct {
	t                 *testing.T
	nodes             map[kv.NodeID]*testNode
	processCount      uint64
	stateVersion      uint64
	deploymentVersion version.Deployment
	// cutLinks has both directions of a link that loses all messages.
	cutLinks map[[2]kv.NodeID]bool
}

func newState(self kv.NodeID, stateVersion uint64, ids []kv.NodeID) *wire.SiteState {
	getSite := func(id kv.NodeID) string { return map[bool]string{false: "east", true: "west"}[id >= firstWestNode] }
	state := &wire.SiteState{Version: stateVersion, Site: getSite(self), DeploymentVersion: uint32(version.Latest)}
	for _, id := range ids {
		state.Members = append(state.Members, &wire.Member{Id: uint32(id), Site: getSite(id), FailureDomain: fmt.Sprint(id % 3)})
	}
	return state
}

func listIDs(first, last kv.NodeID) (ids []kv.NodeID) {
	for id := first; id <= last; id++ {
		ids = append(ids, id)
	}
	return ids
}

func newCluster(t *testing.T, ids ...kv.NodeID) *testCluster {
	return newClusterAtVersion(t, version.Latest, ids)
}

func newClusterAtVersion(t *testing.T, deploymentVersion version.Deployment, ids []kv.NodeID) *testCluster {
	c := &testCluster{t: t, nodes: map[kv.NodeID]*testNode{}, stateVersion: 1, deploymentVersion: deploymentVersion}
	c.setMembers(ids...)
	return c
}

// runAtEachVersion gives test a new cluster of the nodes ids at each supported deployment version.
func runAtEachVersion(t *testing.T, ids []kv.NodeID, test func(*testing.T, *testCluster)) {
	for deploymentVersion := version.Oldest; deploymentVersion <= version.Latest; deploymentVersion++ {
		t.Run(fmt.Sprint("version ", deploymentVersion), func(t *testing.T) { test(t, newClusterAtVersion(t, deploymentVersion, ids)) })
	}
}

func (c *testCluster) newState(self kv.NodeID, stateVersion uint64, ids []kv.NodeID) *wire.SiteState {
	state := newState(self, stateVersion, ids)
	state.DeploymentVersion = uint32(c.deploymentVersion)
	return state
}

// setMembers starts the new nodes, and gives the running ones the next state.
func (c *testCluster) setMembers(ids ...kv.NodeID) {
	c.stateVersion++
	for _, id := range ids {
		if c.nodes[id] == nil {
			c.nodes[id] = &testNode{id: id, log: memlog.New(), state: c.newState(id, 1, ids)}
			c.start(id)
		}
		if n := c.nodes[id]; n.gate != nil {
			n.state = c.newState(id, c.stateVersion, ids)
			n.gate.Receive(id, n.state)
		}
	}
	c.advance(3 * time.Second)
}

func (c *testCluster) start(ids ...kv.NodeID) {
	for _, id := range ids {
		n := c.nodes[id]
		c.processCount++
		n.log, n.env, n.isReverted = n.log.Crash(), actortest.NewEnv(c.processCount), false
		var err error
		n.gate, err = NewGate(n.env, n.log, Config{
			Self: id, GetStoredState: func() *wire.SiteState { return n.state },
			MarkMissedRecovery: func(*wire.SiteState) []wal.Metadata { return nil },
		})
		require.NoError(c.t, err)
		n.gate.Receive(id, n.state)
	}
}

func (c *testCluster) crash(ids ...kv.NodeID) {
	for _, id := range ids {
		c.nodes[id].gate = nil
	}
}

// saveDisk returns a function that crashes the node and reverts its disk.
func (c *testCluster) saveDisk(id kv.NodeID) (revert func()) {
	n := c.nodes[id]
	log, state := n.log.Clone(), n.state
	return func() { n.gate, n.log, n.state = nil, log.Clone(), state }
}

func (c *testCluster) write(id kv.NodeID, batchCount int) {
	for range batchCount {
		c.nodes[id].log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: "row", Value: []byte{1}}}}, nil)
	}
}

func (c *testCluster) advance(duration time.Duration) {
	for range duration / timing.TickInterval {
		for _, id := range slices.Sorted(maps.Keys(c.nodes)) {
			n := c.nodes[id]
			n.run(func() {
				if !n.isDiskStalled {
					n.log.Sync()
				}
				n.env.Advance(n.gate, timing.TickInterval)
			})
			for _, sent := range actortest.Take[wire.Message](n.env) {
				c.deliver(id, sent.To, sent.Message)
			}
		}
	}
}

func (c *testCluster) deliver(from, to kv.NodeID, message wire.Message) {
	if c.cutLinks[[2]kv.NodeID{from, to}] || c.nodes[to].gate == nil {
		return
	}
	if forwarded, isForwarded := message.(*wire.Forwarded); isForwarded {
		if c.cutLinks[[2]kv.NodeID{to, kv.NodeID(forwarded.Destination)}] {
			return
		}
		var err error
		to = kv.NodeID(forwarded.Destination)
		message, _, err = wire.CutMessage(forwarded.Frame)
		require.NoError(c.t, err)
	}
	receiver := c.nodes[to]
	receiver.run(func() { receiver.env.Deliver(receiver.gate, from, message) })
}

func (n *testNode) wipeDisk() {
	n.log, n.state = memlog.New(), n.state.CloneVT()
	n.state.Version = 1
}

// run calls step unless the node is down.
func (n *testNode) run(step func()) {
	defer func() {
		cause := recover()
		if err, _ := cause.(error); errors.Is(err, ErrReverted) {
			n.gate, n.isReverted = nil, true
		} else if cause != nil {
			panic(cause)
		}
	}()
	if n.gate != nil {
		step()
	}
}

const (
	running  = "running"
	waiting  = "waiting"
	reverted = "reverted"
)

// requireOutcome lets two seconds pass first.
func (c *testCluster) requireOutcome(expected string, ids ...kv.NodeID) {
	c.t.Helper()
	c.advance(2 * time.Second)
	for _, id := range ids {
		outcome := waiting
		if n := c.nodes[id]; n.isReverted {
			outcome = reverted
		} else if n.gate.IsOpen() {
			outcome = running
		}
		require.Equal(c.t, expected, outcome, "node %d", id)
	}
}

func TestQuorumOfRestart(t *testing.T) {
	type ids = []kv.NodeID
	for name, test := range map[string]struct {
		members, dead, restarted ids
		expected                 string
	}{
		"one node":                            {ids{1}, nil, ids{1}, running},
		"single site, cold":                   {ids{1, 2, 3}, nil, ids{1, 2, 3}, running},
		"single site, one of two silent":      {ids{1, 2, 3}, ids{3}, ids{1}, waiting},
		"single site, one of three silent":    {ids{1, 2, 3, 4}, ids{4}, ids{1}, running},
		"single site, cold, one silent":       {ids{1, 2, 3, 4, 5}, ids{5}, ids{1, 2, 3, 4}, waiting},
		"cold, one silent":                    {ids{1, 2, 3, 200}, ids{3}, ids{1, 2, 200}, running},
		"cold, other site silent":             {ids{1, 2, 3, 200}, ids{200}, ids{1, 2, 3}, waiting},
		"other site silent":                   {ids{1, 2, 3, 200}, ids{200}, ids{1, 2}, running},
		"other site and one node silent":      {ids{1, 2, 3, 200}, ids{3, 200}, ids{1}, waiting},
		"tie without the external vote":       {ids{1, 2, 3, 4, 200}, ids{4, 200}, ids{1}, waiting},
		"tie with the external vote":          {ids{1, 2, 200}, ids{2}, ids{1}, running},
		"two nodes, other site silent":        {ids{1, 2, 200}, ids{200}, ids{1}, running},
		"external vote against two silent":    {ids{1, 2, 3, 200, 201}, ids{2, 3}, ids{1}, waiting},
		"one node, other site silent":         {ids{1, 200, 201}, ids{200, 201}, ids{1}, waiting},
		"one node, other site with one death": {ids{1, 200, 201}, ids{200}, ids{1}, running},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachVersion(t, test.members, func(t *testing.T, c *testCluster) {
				c.crash(test.dead...)
				c.start(test.restarted...)
				c.requireOutcome(test.expected, test.restarted...)
			})
		})
	}
}

func TestUnsyncedWritesAreNoRevert(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
		c.nodes[1].isDiskStalled = true
		c.write(1, 10)
		c.advance(time.Second)
		c.start(1)
		c.nodes[1].isDiskStalled = false
		c.requireOutcome(running, 1)
	})
}

func TestSecondRestartHidesNoRevert(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
		revert := c.saveDisk(1)
		c.write(1, 1)
		c.advance(2 * timing.StampSyncInterval)
		c.crash(2, 3)
		revert()
		c.start(1)
		c.write(1, 100)
		c.requireOutcome(waiting, 1)
		c.start(1, 2, 3)
		c.requireOutcome(reverted, 1)
	})
}

func TestNodeRunsOnlyOnceItsStartIsDurableOnObservers(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
		revert := c.saveDisk(1)
		c.nodes[3].isDiskStalled = true
		c.start(1)
		c.requireOutcome(waiting, 1)
		for c.nodes[3].isDiskStalled = false; !c.nodes[1].gate.IsOpen(); {
			c.advance(timing.TickInterval)
		}
		c.crash(2)
		revert()
		c.start(1, 3)
		c.requireOutcome(reverted, 1)
	})
}

func TestReplacedDiskOutranksItsPredecessor(t *testing.T) {
	for name, replace := range map[string]func(*testNode){
		"empty": (*testNode).wipeDisk,
		"restored": func(n *testNode) {
			n.log.Append(wal.Batch{Metadata: MarkRestored()}, nil)
			n.log.Sync()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
				c.start(1)
				c.write(1, 100)
				c.advance(time.Second)
				revert := c.saveDisk(1)
				replace(c.nodes[1])
				for range 2 {
					c.start(1)
					c.requireOutcome(running, 1)
				}
				revert()
				c.start(1)
				c.requireOutcome(reverted, 1)
			})
		})
	}
}

func TestObserverWithoutStampAbstains(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3, 4}, func(t *testing.T, c *testCluster) {
		c.crash(1, 4)
		c.nodes[3].wipeDisk()
		c.start(3, 1)
		c.requireOutcome(waiting, 1)
		c.start(4)
		c.requireOutcome(running, 1, 4)
	})
}

func TestProcessThatResumesFromMemoryStops(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
		n := c.nodes[1]
		log, stamp := n.log.Clone(), n.gate.stamp
		c.write(1, 100)
		c.advance(time.Second)
		n.log, n.gate.log, n.gate.table.log, n.gate.stamp = log, log, log, stamp
		c.requireOutcome(reverted, 1)
	})
}

func TestRevertPastGrowthIsNoticedByEarlierObservers(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
		revert := c.saveDisk(1)
		c.setMembers(listIDs(1, 40)...)
		require.Subset(t, c.nodes[1].gate.observers.local, []kv.NodeID{2, 3})
		c.crash(listIDs(4, 40)...)
		revert()
		c.start(1)
		c.requireOutcome(reverted, 1)
	})
}

func TestNodeWhoseObserversWereRemovedLearnsOfNewOnes(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
		c.crash(1, 2, 3)
		c.setMembers(1, 4, 5)
		c.start(1)
		c.requireOutcome(running, 1)
		require.Equal(t, c.stateVersion, c.nodes[1].gate.state.Version)
	})
}

func TestOverrideReachesOnlyNodesThatWereWaiting(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3, 200}, func(t *testing.T, c *testCluster) {
		c.crash(3, 200)
		c.start(1, 2)
		c.requireOutcome(waiting, 1, 2)
		c.nodes[1].gate.Override()
		c.requireOutcome(running, 1, 2)
		c.start(2)
		c.requireOutcome(waiting, 2)
		c.nodes[2].gate.GiveUpNodes([]uint32{3})
		c.requireOutcome(running, 2)
	})
}

func TestObserversOfLargeSiteAreBoundedAndSpread(t *testing.T) {
	ids := slices.Concat(listIDs(1, 100), listIDs(firstWestNode, firstWestNode+30))
	observedCounts := map[kv.NodeID]int{}
	for _, id := range ids {
		set, domainCounts := selectObservers(id, newState(id, 1, ids), nil), map[kv.NodeID]int{}
		require.Len(t, set.external, maxRemoteObserverCount)
		for _, observer := range set.local {
			domainCounts[observer%3]++
			observedCounts[observer]++
		}
		require.Equal(t, map[kv.NodeID]int{0: 2, 1: 2, 2: 2}, domainCounts)
	}
	require.Less(t, slices.Max(slices.Collect(maps.Values(observedCounts))), 3*maxLocalObserverCount)
}

func TestIdleNodesWriteNothing(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
		position := c.nodes[1].log.GetStats().Position
		c.advance(10 * time.Second)
		require.Equal(t, position, c.nodes[1].log.GetStats().Position)
	})
}

func TestSnapshotFromBeforeVersion4IsNoticed(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3}, func(t *testing.T, c *testCluster) {
		c.setMembers(1, 2, 3)
		n := c.nodes[1]
		n.wipeDisk()
		n.state.Version, n.state.DeploymentVersion = c.stateVersion-1, uint32(version.V3)
		revert := c.saveDisk(1)
		c.crash(2, 3)
		revert()
		c.start(1)
		c.requireOutcome(waiting, 1)
		c.start(2)
		c.requireOutcome(reverted, 1)
	})
}

// A site that restarts from empty disks has stored no version at first, and sends that state to a node that it has not added.
func TestSpareBelowVersion4AnswersWithoutHeartbeat(t *testing.T) {
	state := newState(1, 2, listIDs(1, 3))
	state.DeploymentVersion = uint32(version.V3)
	for _, hasReplica := range []bool{false, true} {
		log, env := memlog.New(), actortest.NewEnv(1)
		if hasReplica {
			log.Append(wal.Batch{Updates: []wal.Update{{Reset: &wal.Reset{ReplicaID: 1}}}}, nil)
			log.Sync()
		}
		gate, err := NewGate(env, log, Config{Self: 4, GetStoredState: func() *wire.SiteState { return state }})
		require.NoError(t, err)
		env.Advance(gate, time.Second)
		require.Equal(t, !hasReplica, gate.IsOpen())
	}
}

func TestEmptyExternalObserverDoesNotReplaceSilentOne(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3, 200, 201}, func(t *testing.T, c *testCluster) {
		c.crash(1, 2, 3, 200)
		c.nodes[201].wipeDisk()
		c.start(201, 1, 2, 3)
		c.requireOutcome(waiting, 1, 2, 3)
		c.start(200)
		c.requireOutcome(running, 1, 2, 3)
	})
}

func TestLastExternalAnswerCounts(t *testing.T) {
	runAtEachVersion(t, []kv.NodeID{1, 2, 3, 200, 201}, func(t *testing.T, c *testCluster) {
		c.crash(3, 200)
		revert := c.saveDisk(1)
		c.write(1, 10)
		c.advance(2 * timing.StampSyncInterval)
		c.crash(2, 201)
		revert()
		c.start(1, 3, 200)
		c.advance(timing.ObserverReplyTimeout / 2)
		n := c.nodes[1]
		require.False(t, n.gate.IsOpen(), "only observers that were down have answered")

		c.requireOutcome(running, 1)
		c.start(201)
		c.nodes[201].gate.Receive(1, &wire.ObserverRequest{Step: wire.ObserverRequest_QUERY, Nonce: n.gate.nonce})
		c.requireOutcome(reverted, 1)
	})
}
