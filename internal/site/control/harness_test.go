package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server/forwarding"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

const testShardCount = 4

// testSite runs the agents of one site. Tests play the workers, gateways and the other site.
type testSite struct {
	t       *testing.T
	initial *wire.SiteState
	nodes   []*testNode // node i+1 at index i
	// configuredNodes is Config.ConfiguredNodes.
	configuredNodes []kv.NodeID
	// drops, which may be nil, selects the messages that the network loses.
	drops func(from, to kv.NodeID) bool
	// getDataDelay, which may be nil, returns the further delay of a message on the data lane.
	getDataDelay func(from, to kv.NodeID) time.Duration
	seed         uint64
	// crossSiteHeartbeats holds those that were sent to the other site.
	crossSiteHeartbeats []*wire.CrossSiteHeartbeat
	// termGrantCount counts the sent wire.QuorumRecoveryTerm messages.
	termGrantCount int
	// matchesAllVectors plays another site whose digest vectors prove every timestamp.
	matchesAllVectors bool
}

type testNode struct {
	id                     kv.NodeID
	env                    *actortest.Env
	log                    *memlog.Log
	agent                  *Agent
	isPaused, isLogStalled bool
	inbox                  []delivery
	// isInboxHeld delays the messages from other agents.
	isInboxHeld bool
	// sendDelay applies to the messages to other agents.
	sendDelay time.Duration
	// received holds what the node's other actors were sent.
	received []wire.Message
}

type delivery struct {
	from           kv.NodeID
	message        wire.Message
	remainingDelay time.Duration
}

// newSite starts nodeCount nodes with role. The other site is the single node 100.
func newSite(t *testing.T, role config.Role, nodeCount int, editState ...func(*wire.SiteState)) *testSite {
	return newSiteAtVersion(t, role, nodeCount, 0, editState...)
}

// newSiteAtVersion gives deploymentVersion to the state and the binaries. Zero selects a migrated site with matchesAllVectors.
func newSiteAtVersion(t *testing.T, role config.Role, nodeCount int, deploymentVersion version.Deployment, editState ...func(*wire.SiteState)) *testSite {
	deployment := &config.Config{
		DeploymentID: "test", ShardCount: testShardCount, Nodes: []config.Node{{ID: 100, Site: "remote"}},
		Sites: []config.Site{{Name: "local", Role: role, ReplicaCount: 3}, {Name: "remote", ReplicaCount: 1}},
	}
	s := &testSite{t: t, matchesAllVectors: deploymentVersion == 0}
	for id := range kv.NodeID(nodeCount) {
		deployment.Nodes = append(deployment.Nodes, config.Node{ID: id + 1, Site: "local", PeerAddress: fmt.Sprint("node:", id+1)})
		s.nodes = append(s.nodes, &testNode{id: id + 1, log: memlog.New()})
	}
	s.initial = NewInitialState(deployment, "local")
	s.initial.DeploymentVersion = uint32(deploymentVersion)
	// The harness has no standby that would end a new primary's wait.
	s.initial.LimitState = wire.LimitState_LIMIT_ENFORCED
	for _, edit := range editState {
		edit(s.initial)
	}
	for _, n := range s.nodes {
		n.log.Append(Bootstrap(n.id, s.initial), nil)
		n.log.Sync()
		s.restart(n)
	}
	s.advance(time.Second)
	return s
}

func (s *testSite) restart(n *testNode) {
	s.seed++
	n.log.Crash()
	n.env, n.inbox, n.received, n.isPaused = actortest.NewEnv(s.seed), nil, nil, false
	var err error
	if n.agent, err = NewAgent(n.env, n.log, Config{
		Self: n.id, InitialState: s.initial, ConfiguredNodes: s.configuredNodes, LagLimit: 10 * time.Second,
		BinaryVersion: version.Deployment(s.initial.DeploymentVersion), Forwarder: forwarding.New(n.id), ReadClocks: n.env.ReadClocks,
	}); err != nil {
		s.t.Fatal(err)
	}
}

func (s *testSite) wipe(n *testNode) {
	n.log = memlog.New()
	s.restart(n)
}

func (s *testSite) advance(duration time.Duration) {
	for range duration / timing.TickInterval {
		for _, n := range s.nodes {
			for index := range n.inbox {
				n.inbox[index].remainingDelay -= timing.TickInterval
			}
			if n.env.Clock += timing.TickInterval; !n.isPaused {
				n.agent.Tick()
			}
		}
		s.settle()
	}
}

// settle delivers messages and syncs logs until nothing more happens.
func (s *testSite) settle() {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, n := range s.nodes {
			if n.isPaused {
				continue
			}
			n.inbox = slices.DeleteFunc(n.inbox, func(d delivery) bool {
				isDue := d.remainingDelay <= 0 && (!n.isInboxHeld || d.from == n.id)
				if isDue {
					n.agent.Receive(d.from, d.message)
				}
				return isDue
			})
			if l := n.agent.leader; l != nil && s.matchesAllVectors && l.monitor.matcher != nil {
				l.monitor.matcher.matchedTimestamp, l.monitor.vectors.matchedTimestamp = kv.MaxTimestamp, kv.MaxTimestamp
			}
			n.env.Flush(n.agent)
			if !n.isLogStalled && n.log.PendingCount() > 0 {
				n.log.Sync()
				isBusy = true
			}
			for _, sent := range n.env.Sent {
				s.route(n.id, sent.To, sent.Message)
				isBusy = true
			}
			n.env.Sent = nil
		}
	}
}

func (s *testSite) route(from, to kv.NodeID, message wire.Message) {
	if heartbeat, isHeartbeat := message.(*wire.CrossSiteHeartbeat); isHeartbeat && int(to) > len(s.nodes) {
		s.crossSiteHeartbeats = append(s.crossSiteHeartbeats, heartbeat)
	}
	if _, isGrant := message.(*wire.QuorumRecoveryTerm); isGrant {
		s.termGrantCount++
	}
	if int(to) > len(s.nodes) || from != to && s.drops != nil && s.drops(from, to) {
		return
	}
	n := s.nodes[to-1]
	first, end := actor.Assignment{WorkerCount: 1}.Route(message)
	if first <= actor.Agent && actor.Agent < end {
		d := delivery{from: from, message: message}
		if from != to && int(from) <= len(s.nodes) {
			d.remainingDelay = s.nodes[from-1].sendDelay
			if s.getDataDelay != nil && wire.GetLane(message) == wire.DataLane {
				d.remainingDelay += s.getDataDelay(from, to)
			}
		}
		n.inbox = append(n.inbox, d)
	}
	if first != actor.Agent {
		n.received = append(n.received, message)
	}
}

// getLast returns the last message of its type that n's other actors got, or nil.
func getLast[Message wire.Message](n *testNode) (last Message) {
	for _, message := range slices.Backward(n.received) {
		if last, matches := message.(Message); matches {
			return last
		}
	}
	return last
}

func (s *testSite) getLeader() *testNode {
	s.t.Helper()
	for _, n := range s.nodes {
		if n.agent.leader != nil && !n.isPaused {
			return n
		}
	}
	s.t.Fatal("the control group has no leader")
	return nil
}

// fetchEpoch returns the leader's answer, which is zero if it issues no epoch.
func (s *testSite) fetchEpoch() kv.Epoch {
	s.t.Helper()
	leader := s.getLeader()
	leader.received = nil
	s.route(leader.id, leader.id, &wire.EpochRequest{Sequence: 1})
	s.settle()
	return kv.Epoch(getLast[*wire.EpochResponse](leader).GetEpoch())
}

// report has the last node report all shards with the given timestamps, after edit has changed them.
func (s *testSite) report(resolved, applied uint64, edit func(shards []*wire.ShardReport)) {
	var reports []*wire.ShardReport
	for shard := range uint32(testShardCount) {
		reports = append(reports, &wire.ShardReport{
			Shard: shard, Term: 1, ModeVersion: 1, Timeline: s.initial.Mode.Timeline, ResolvedTimestamp: resolved, AppliedTimestamp: applied,
			HistoryCheck: wire.HistoryCheck_HISTORY_PROVEN, HistoryChallenge: s.nodes[len(s.nodes)-1].agent.progress.HistoryChallenge,
			Restore: &wire.RestoreReport{CompleteUpTo: 1, CheckedAfter: new(uint64(1))},
		})
	}
	if edit != nil {
		edit(reports)
	}
	last := s.nodes[len(s.nodes)-1].id
	s.route(last, last, &wire.ShardReports{Reports: reports})
	s.advance(100 * time.Millisecond)
}

func (s *testSite) requireDead(n *testNode, expected ...uint32) {
	s.t.Helper()
	if dead := getLast[*wire.Liveness](n).GetDead(); !slices.Equal(dead, expected) {
		s.t.Fatalf("node %d takes nodes %v for dead, expected %v", n.id, dead, expected)
	}
}

func (s *testSite) requireCut(cut, visibleCut uint64) {
	s.t.Helper()
	for _, n := range s.nodes {
		if progress := getLast[*wire.SiteProgress](n); !n.isPaused && (progress.GetCut() != cut || progress.GetVisibleCut() != visibleCut) {
			s.t.Fatalf("node %d has progress %v, expected cut %d and visible cut %d", n.id, progress, cut, visibleCut)
		}
	}
}

func removeOtherSite(state *wire.SiteState) { state.Members = state.ListMembers(true) }
