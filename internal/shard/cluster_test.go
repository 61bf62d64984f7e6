package shard_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

const (
	firstTimeline = 0x11
	// gatewayNode is where the test's requests come from.
	gatewayNode kv.NodeID = 99
)

// testNode is one node with one worker.
type testNode struct {
	id     kv.NodeID
	site   *testSite
	log    *memlog.Log
	engine *membase.Engine
	env    *actortest.Env
	worker *shard.Worker // nil while the node is down
	stats  *shard.Stats
	// isIsolated drops the node's traffic without telling the node itself.
	isIsolated bool
	// report is the last one that the node sent as a leader.
	report   *wire.ShardReport
	reportAt time.Duration
}

type testSite struct {
	state    *wire.SiteState
	progress *wire.SiteProgress
	nodes    []*testNode
}

// testCluster runs one shard on real workers. The test simulates the gateways and the control groups.
type testCluster struct {
	t                testing.TB
	now              time.Duration
	nodes            []*testNode
	primary, standby *testSite

	epoch kv.Epoch
	// isSequencerDown leaves epoch requests unanswered; isCutFrozen stops the cut.
	isSequencerDown, isCutFrozen bool
	// isWatermarkFrozen stops the primary's watermark, as an undecided prepare of another shard does.
	isWatermarkFrozen bool
	// isBelowFloor stops the visible cut, as a refill of another shard does.
	isBelowFloor bool
	// isRefillHeld and refillTimestamp play a round of refills with other shards.
	isRefillHeld    bool
	refillTimestamp kv.Timestamp
	// drops, unless nil, selects messages to lose.
	drops       func(from *testNode, message wire.Message) bool
	memoryBytes int64
	// memoryLimit is what the rest of each process leaves to its worker.
	memoryLimit int64
	sequence    uint64
	inbox       []wire.Message
	// relayed has the copies that the nodes have sent to clients.
	relayed []*plimsollv1.GetResponse
}

// newCluster starts a primary on nodes 1 to 3 and a standby on nodes 4 to 6,
// of which standbyReplicaCount hold the shard.
func newCluster(t *testing.T, standbyReplicaCount int) *testCluster {
	return newClusterWithShards(t, standbyReplicaCount, 1)
}

// newClusterWithShards places all shards alike. Reports and requests are those of shard 0, unless a test says otherwise.
func newClusterWithShards(t testing.TB, standbyReplicaCount, shardCount int) *testCluster {
	c := &testCluster{t: t, epoch: 1, memoryBytes: 64 << 20, memoryLimit: math.MaxInt64}
	var members []*wire.Member
	for id := range uint32(6) {
		members = append(members, &wire.Member{Id: id + 1, Site: []string{"east", "west"}[id/3]})
	}
	newSite := func(name string, role wire.Role, ids []uint32, replicaCount int) *testSite {
		site := &testSite{progress: &wire.SiteProgress{Timeline: firstTimeline}, state: &wire.SiteState{
			Site: name, Members: members, Mode: &wire.Mode{Version: 1, Role: role, Timeline: firstTimeline},
			Timelines: []*wire.Timeline{{Id: firstTimeline}}, Shards: slices.Repeat([]*wire.Placement{{Nodes: ids[:replicaCount]}}, shardCount),
		}}
		for _, id := range ids {
			n := &testNode{id: kv.NodeID(id), site: site, log: memlog.New(), engine: membase.NewEngine()}
			n.log.Append(shard.Bootstrap(n.id, site.state), nil)
			n.log.Sync()
			site.nodes, c.nodes = append(site.nodes, n), append(c.nodes, n)
		}
		return site
	}
	c.primary = newSite("east", wire.Role_ROLE_PRIMARY, []uint32{1, 2, 3}, 3)
	c.standby = newSite("west", wire.Role_ROLE_STANDBY, []uint32{4, 5, 6}, standbyReplicaCount)
	for _, n := range c.nodes {
		c.start(n)
	}
	c.advance(time.Second)
	return c
}

func (c *testCluster) getNode(id kv.NodeID) *testNode { return c.nodes[id-1] }

func (c *testCluster) start(n *testNode) {
	c.t.Helper()
	c.sequence++
	n.env, n.stats, n.report = actortest.NewEnv(c.sequence), &shard.Stats{}, nil
	var err error
	n.worker, err = shard.NewWorker(n.env, n.log, n.engine, shard.Config{
		Node: n.id, Actor: actor.FirstWorker, Assignment: actor.Assignment{WorkerCount: 1}, MemoryBytes: c.memoryBytes, Stats: n.stats,
		GetMemoryLimit: func() int64 { return c.memoryLimit },
		DeliverRelay:   func(relay *wire.Relay) { c.relayed = append(c.relayed, relay.Response) },
	})
	if err != nil {
		c.t.Fatalf("start node %d: %v", n.id, err)
	}
	n.worker.Receive(n.id, n.site.state)
	n.worker.Receive(n.id, &wire.StateConfirmed{})
	c.publishLiveness()
}

func (c *testCluster) crash(n *testNode) {
	n.worker, n.log, n.engine, n.report = nil, n.log.Crash(), n.engine.Clone(), nil
	c.publishLiveness()
}

func (c *testCluster) restartWithMemory(n *testNode, memoryBytes int64) {
	defaultBytes := c.memoryBytes
	c.crash(n)
	c.memoryBytes = memoryBytes
	c.start(n)
	c.memoryBytes = defaultBytes
}

func (c *testCluster) wipe(n *testNode) {
	c.crash(n)
	n.log, n.engine = memlog.New(), membase.NewEngine()
}

// saveDisk returns a function that puts the present disk back and declares it restored.
func (c *testCluster) saveDisk(n *testNode) (restore func(isDeclared bool)) {
	log, engine := n.log.Clone().Crash(), n.engine.Clone()
	return func(isDeclared bool) {
		c.crash(n)
		n.log, n.engine = log, engine
		if isDeclared {
			log.Append(multiraft.MarkRestored(log), nil)
			log.Sync()
		}
	}
}

func (c *testCluster) setIsolated(n *testNode, isIsolated bool) {
	n.isIsolated = isIsolated
	c.publishLiveness()
}

func (c *testCluster) publishLiveness() {
	liveness := &wire.Liveness{}
	for _, n := range c.nodes {
		if n.worker == nil || n.isIsolated {
			liveness.Dead = append(liveness.Dead, uint32(n.id))
		}
	}
	for _, n := range c.nodes {
		if n.worker != nil && !n.isIsolated {
			n.worker.Receive(n.id, liveness)
		}
	}
}

// updateSite applies change to a copy of the site's state and publishes it.
func (c *testCluster) updateSite(site *testSite, change func(*wire.SiteState)) {
	site.state = site.state.CloneVT()
	change(site.state)
	for _, n := range site.nodes {
		if n.worker != nil {
			n.worker.Receive(n.id, site.state)
		}
	}
	c.advance(100 * time.Millisecond)
}

// settle runs until no message, job or log write is pending.
func (c *testCluster) settle() {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, n := range c.nodes {
			if n.worker == nil {
				continue
			}
			n.env.Flush(n.worker)
			sent := n.env.Sent
			isBusy = isBusy || len(sent) > 0 || n.log.PendingCount() > 0
			n.env.Sent = nil
			n.log.Sync()
			for _, envelope := range sent {
				c.route(n, envelope.To, envelope.Message)
			}
		}
	}
}

func (c *testCluster) route(from *testNode, to kv.NodeID, message wire.Message) {
	if c.drops != nil && c.drops(from, message) {
		return
	}
	switch message := message.(type) {
	case *wire.FreshEpochRequest:
		if !c.isSequencerDown && !from.isIsolated {
			from.worker.Receive(from.id, &wire.FreshEpoch{
				Worker: message.Worker, Sequence: message.Sequence, Epoch: uint64(c.issueTimestamp().Epoch()), Timeline: from.site.state.Mode.Timeline,
				FetchWallTime: from.env.WallTime().UnixNano(),
			})
		}
	case *wire.QuorumRecoveryTermRequest:
		from.worker.Receive(to, &wire.QuorumRecoveryTerm{Shard: message.Shard, Nonce: message.Nonce, Term: uint64(c.issueTimestamp())})
	case *wire.ShardReports:
		if report := message.Reports[0]; report.Shard == 0 {
			from.report, from.reportAt = report, c.now
		}
	case *wire.Leaders:
	case *wire.InDoubt:
		c.inbox = append(c.inbox, message)
	default:
		if to == gatewayNode {
			c.inbox = append(c.inbox, message)
		} else if target := c.getNode(to); target.worker != nil && !target.isIsolated && !from.isIsolated {
			target.worker.Receive(from.id, message)
		}
	}
}

func (c *testCluster) advance(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += timing.TickInterval {
		c.publishProgress()
		for _, n := range c.nodes {
			if n.worker != nil {
				n.env.Clock += timing.TickInterval
				n.worker.Tick()
			}
		}
		c.settle()
	}
}

// publishProgress does the control groups' aggregation for a site of one shard.
func (c *testCluster) publishProgress() {
	primary, standby := c.primary.progress.CloneVT(), c.standby.progress.CloneVT()
	if n := c.findLeader(c.standby); n != nil && n.report.Timeline == standby.Timeline && !n.report.BaseStale && !c.isCutFrozen {
		standby.Cut, standby.Watermark = max(standby.Cut, n.report.ResolvedTimestamp), max(standby.Watermark, n.report.AppliedTimestamp)
		if !c.isBelowFloor {
			standby.VisibleCut = standby.Watermark
		}
	}
	standby.RefillsStaged, standby.RefillTimestamp = !c.isRefillHeld, uint64(c.refillTimestamp)
	if n := c.findLeader(c.primary); n != nil && n.report.Timeline == primary.Timeline && !c.isWatermarkFrozen {
		primary.Watermark = max(primary.Watermark, n.report.ResolvedTimestamp)
	}
	if primary.Timeline == standby.Timeline {
		primary.Cut, primary.VisibleCut = standby.Cut, standby.VisibleCut
	}
	c.primary.progress, c.standby.progress = primary, standby
	for _, n := range c.nodes {
		if n.worker != nil {
			n.worker.Receive(n.id, n.site.progress)
		}
	}
}

// findLeader returns the reachable node with the highest term that has reported recently.
func (c *testCluster) findLeader(site *testSite) (leader *testNode) {
	for _, n := range site.nodes {
		isRecent := n.report != nil && c.now-n.reportAt <= 300*time.Millisecond
		if isRecent && !n.isIsolated && (leader == nil || n.report.Term > leader.report.Term) {
			leader = n
		}
	}
	return leader
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for end := c.now + timeout; !condition(); c.advance(timing.TickInterval) {
		if c.now >= end {
			c.t.Fatalf("timeout after %v: %s", timeout, description)
		}
	}
}

func (c *testCluster) waitForLeader(site *testSite) *testNode {
	c.t.Helper()
	c.waitUntil("the shard has a leader", 5*time.Second, func() bool { return c.findLeader(site) != nil })
	return c.findLeader(site)
}

func (c *testCluster) waitForVoters(site *testSite, expected ...uint32) {
	c.t.Helper()
	c.waitUntil("the expected voters are synchronized", 30*time.Second, func() bool {
		n := c.findLeader(site)
		return n != nil && len(n.report.Voters) == len(expected) && len(n.report.Learners) == 0 &&
			slices.Equal(slices.Sorted(slices.Values(n.report.Synchronized)), expected)
	})
}

func (c *testCluster) issueTimestamp() kv.Timestamp {
	c.epoch++
	return c.epoch.Timestamp()
}

// send delivers a request from the gateway and runs until nothing is pending.
func (c *testCluster) send(n *testNode, request wire.Message) {
	n.worker.Receive(gatewayNode, request)
	c.settle()
}

// take removes and returns the first message of type Message that the gateway has received, or nil.
func take[Message wire.Message](c *testCluster) (message Message) {
	if i := slices.IndexFunc(c.inbox, func(m wire.Message) bool { _, ok := m.(Message); return ok }); i >= 0 {
		message, _ = c.inbox[i].(Message)
		c.inbox = slices.Delete(c.inbox, i, i+1)
	}
	return message
}

// newPrepare returns a one-shard transaction with a new ID and a fresh start timestamp.
func (c *testCluster) newPrepare(mutations ...kv.Mutation) *wire.Prepare {
	c.sequence++
	start := c.issueTimestamp()
	id := kv.NewTxnID(start.Epoch(), 0, c.sequence)
	prepare := &wire.Prepare{IdHigh: id.High, IdLow: id.Low, StartTimestamp: uint64(start), Priority: uint64(start), Timeline: c.primary.state.Mode.Timeline}
	for _, mutation := range mutations {
		prepare.Mutations = kv.Mutations(prepare.Mutations).Append(mutation)
	}
	return prepare
}

func (c *testCluster) newCrossShardPrepare(mutations ...kv.Mutation) *wire.Prepare {
	prepare := c.newPrepare(mutations...)
	prepare.Participants = kv.ShardList(nil).Append(0).Append(1)
	return prepare
}

// requestVote sends request to the leader and returns its answer, or nil if it waits.
func (c *testCluster) requestVote(request wire.Message) *wire.Vote {
	c.t.Helper()
	c.send(c.waitForLeader(c.primary), request)
	return take[*wire.Vote](c)
}

func (c *testCluster) requireVote(vote *wire.Vote, state wire.TxnState, failure wire.Failure) kv.Timestamp {
	c.t.Helper()
	if vote == nil || vote.State != state || vote.Failure != failure {
		c.t.Fatalf("vote is {%v}, expected %v with %v", vote, state, failure)
	}
	return kv.Timestamp(vote.Timestamp)
}

func (c *testCluster) commit(mutations ...kv.Mutation) kv.Timestamp {
	c.t.Helper()
	return c.requireVote(c.requestVote(c.newPrepare(mutations...)), committed, noFailure)
}

func (c *testCluster) decide(prepare *wire.Prepare, commitTimestamp kv.Timestamp) {
	c.t.Helper()
	c.send(c.waitForLeader(c.primary), &wire.Decide{
		IdHigh: prepare.IdHigh, IdLow: prepare.IdLow, Fingerprint: prepare.Fingerprint, Timeline: prepare.Timeline, CommitTimestamp: uint64(commitTimestamp),
	})
}

func newQuery(prepare *wire.Prepare) *wire.Query {
	return &wire.Query{IdHigh: prepare.IdHigh, IdLow: prepare.IdLow, Fingerprint: prepare.Fingerprint, Timeline: prepare.Timeline}
}

func (c *testCluster) newRead(key string, at kv.Timestamp) *wire.Read {
	return &wire.Read{Timestamp: uint64(at), Timeline: c.primary.state.Mode.Timeline, Keys: [][]byte{[]byte(key)}}
}

// requireResult checks the next read result. An empty expected means absent.
func (c *testCluster) requireResult(expected string) {
	c.t.Helper()
	result := take[*wire.ReadResult](c)
	if result == nil || len(result.Values) != 1 || string(result.Values[0].Value) != expected || result.Values[0].Found != (expected != "") {
		c.t.Fatalf("read result is {%v}, expected value %q", result, expected)
	}
}

func (c *testCluster) requireValue(key, expected string) {
	c.t.Helper()
	c.send(c.waitForLeader(c.primary), c.newRead(key, c.issueTimestamp()))
	c.requireResult(expected)
}

func (c *testCluster) requireNoResult() {
	c.t.Helper()
	if result := take[*wire.ReadResult](c); result != nil {
		c.t.Fatalf("the read returned {%v}, expected it to wait", result)
	}
}

// requireEqualReplicas compares the digests of nodes at a fresh timestamp.
func (c *testCluster) requireEqualReplicas(expectedRowCount uint64, ids ...kv.NodeID) {
	c.t.Helper()
	at := uint64(c.issueTimestamp())
	var expected []byte
	for _, id := range ids {
		c.send(c.getNode(id), &wire.Pin{Timestamp: at, Timeline: c.primary.state.Mode.Timeline, TtlMs: 5000})
		c.send(c.getNode(id), &wire.Digest{Timestamp: at})
		var result *wire.DigestResult
		c.waitUntil("a digest arrives", 3*time.Second, func() bool { result = take[*wire.DigestResult](c); return result != nil })
		take[*wire.ReadResult](c)
		if expected == nil {
			expected = result.Digest
		}
		if result.Failure != noFailure || result.RowCount != expectedRowCount || !slices.Equal(result.Digest, expected) {
			c.t.Fatalf("node %d has digest {%v}, expected %x with %d rows", id, result, expected, expectedRowCount)
		}
	}
}

// Short names for the tests.
const (
	prepared  = wire.TxnState_TXN_STATE_PREPARED
	committed = wire.TxnState_TXN_STATE_COMMITTED
	aborted   = wire.TxnState_TXN_STATE_ABORTED
	forgotten = wire.TxnState_TXN_STATE_FORGOTTEN
	noFailure = wire.Failure_FAILURE_NONE
	conflict  = wire.Failure_FAILURE_CONFLICT
)

func newPut(key, value string) kv.Mutation {
	return kv.Mutation{Kind: kv.Put, Key: []byte(key), Payload: []byte(value)}
}

func newDelete(key string) kv.Mutation { return kv.Mutation{Kind: kv.Delete, Key: []byte(key)} }

func newAdd(key string, operand kv.Operand) kv.Mutation {
	return kv.Mutation{Kind: kv.Add, Key: []byte(key), Payload: operand.Append(nil)}
}

func newAbsentCondition(key string) []*plimsollv1.Condition {
	return []*plimsollv1.Condition{{Kind: plimsollv1.Condition_ABSENT, Key: []byte(key)}}
}
