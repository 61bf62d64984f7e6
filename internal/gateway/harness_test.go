package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

const (
	testShardCount = 4
	testTimeline   = 70
)

// harness drives the gateway of node 1 in a site of nodes 1-3. Node 1 leads the
// control group, and node 2 leads every shard.
type harness struct {
	testing.TB
	env     *actortest.Env
	gateway *Gateway
	epoch   kv.Epoch
	site    *wire.SiteState
	// isStandbySilent stops the read lease that otherwise follows each fetch.
	isStandbySilent   bool
	isSequencerFenced bool
}

func newHarness(t testing.TB, configure ...func(*Config, *wire.SiteState)) *harness {
	nodes := &wire.Placement{Nodes: []uint32{1, 2, 3}}
	site := &wire.SiteState{
		Site:      "east",
		Mode:      &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: testTimeline},
		Timelines: []*wire.Timeline{{Id: testTimeline}},
		Members:   []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "east"}, {Id: 3, Site: "east"}},
		Shards:    []*wire.Placement{nodes, nodes, nodes, nodes},
		Control:   nodes,

		LimitState:        wire.LimitState_LIMIT_NO_STANDBY,
		DeploymentVersion: uint32(version.Latest),
	}
	config := Config{NodeID: 1, ShardCount: testShardCount}
	for _, function := range configure {
		function(&config, site)
	}
	h := &harness{TB: t, env: actortest.NewEnv(1), epoch: 100, site: site}
	h.gateway = New(h.env, config)
	h.deliver(1, site)
	h.deliver(2, &wire.Leaders{Shards: []uint32{0, 1, 2, 3}, Terms: []uint64{1, 1, 1, 1}})
	h.advance(timing.TickInterval)
	return h
}

func withStandbySite(_ *Config, site *wire.SiteState) {
	site.Members = append(site.Members, &wire.Member{Id: 4, Site: "west"})
	site.LimitState = wire.LimitState_LIMIT_ENFORCED
}

func withStandbyRole(_ *Config, site *wire.SiteState) { site.Mode.Role = wire.Role_ROLE_STANDBY }

func (h *harness) deliver(from kv.NodeID, message wire.Message) {
	h.env.Deliver(h.gateway, from, message)
}

// advance moves the clock with a working sequencer.
func (h *harness) advance(duration time.Duration) {
	for ; duration > 0; duration -= timing.TickInterval {
		h.env.Advance(h.gateway, timing.TickInterval)
		h.answerEpochFetch()
	}
}

// answerEpochFetch completes the fetch in flight, if there is one, with a new epoch.
func (h *harness) answerEpochFetch() {
	requests := actortest.Take[*wire.EpochRequest](h.env)
	if len(requests) == 0 {
		return
	}
	h.epoch++
	sequence := requests[len(requests)-1].Message.Sequence
	h.deliver(2, &wire.EpochResponse{Sequence: sequence, ReplicaId: 2, Term: 1})
	h.deliver(1, &wire.EpochResponse{
		Sequence: sequence, ReplicaId: 1, Term: 1, Epoch: uint64(h.epoch), Voters: []uint64{1, 2, 3}, Timeline: h.site.Mode.Timeline,
		RequiresReadLease: h.site.RequiresReadLease(), HasShortLease: h.site.HasShortLease(), IsFenced: h.isSequencerFenced,
		WaivesStandbyWait: h.site.WaivesStandbyWait(),
	})
	if !h.isStandbySilent {
		h.gateway.lease.setProgress(&wire.SiteProgress{LeaseEpoch: uint64(h.epoch)})
		h.gateway.resumeLeaseWaiters()
	}
}

// reply holds a call's response, which is nil until the gateway has replied.
type reply struct{ *pb.Response }

func (h *harness) newReply() (*reply, SinkFunc) {
	result := &reply{}
	return result, SinkFunc(func(response *pb.Response) {
		if result.Response != nil {
			h.Fatalf("second response %v after %v", response, result.Response)
		}
		result.Response = response
		// Another goroutine encodes a response, at any time after the reply.
		replied := proto.Clone(response)
		h.Cleanup(func() {
			if !proto.Equal(response, replied) {
				h.Errorf("the response {%v} became {%v} after the reply", replied, response)
			}
		})
	})
}

func (h *harness) submitWithoutEpoch(request *pb.Request) *reply {
	result, sink := h.newReply()
	h.gateway.Submit(h.gateway.NewCall(request, sink, CallOptions{}))
	h.env.Flush(h.gateway)
	return result
}

func (h *harness) submit(request *pb.Request) *reply {
	result := h.submitWithoutEpoch(request)
	h.answerEpochFetch()
	return result
}

func (h *harness) requirePending(result *reply) {
	h.Helper()
	if result.Response != nil {
		h.Fatalf("got the response %v, expected none yet", result.Response)
	}
}

func (h *harness) requireError(result *reply, code pb.Error_Code, messagePart string) {
	h.Helper()
	if err := result.GetError(); err.GetCode() != code || !strings.Contains(err.GetMessage(), messagePart) {
		h.Fatalf("got the response %v, expected %v with %q", result.Response, code, messagePart)
	}
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

// takeMessages returns the sent messages of one type, and requires that there are count.
func takeMessages[Message wire.Message](h *harness, count int) []actortest.Envelope[Message] {
	h.Helper()
	taken := actortest.Take[Message](h.env)
	if len(taken) != count {
		h.Fatalf("the gateway sent %v, expected %d messages of type %T", taken, count, *new(Message))
	}
	return taken
}

// findKey returns a key of shard.
func findKey(shard kv.ShardID) []byte {
	for number := 0; ; number++ {
		if key := fmt.Appendf(nil, "key%d", number); kv.ShardOfKey(key, testShardCount) == shard {
			return key
		}
	}
}

// newCommit returns a one-shot commit that puts one key on each of shards.
func (h *harness) newCommit(shards ...kv.ShardID) (transactionKey, *pb.Request) {
	id := kv.NewTxnID(h.epoch, 0, h.env.Random())
	commit := &pb.CommitRequest{TransactionId: id.Append(nil), ReadPoint: &pb.ReadPoint{Timeline: h.site.Mode.Timeline}}
	for _, shard := range shards {
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: findKey(shard), Value: make([]byte, 256)})
	}
	return transactionKey{id, planning.ComputeFingerprint(commit)}, &pb.Request{Commit: commit}
}

func newResolve(commit *pb.Request) *pb.Request {
	return &pb.Request{Resolve: &pb.ResolveRequest{Request: commit.Commit}}
}

func getTransactionKey(prepare *wire.Prepare) transactionKey {
	return transactionKey{prepare.TxnID(), kv.Fingerprint(prepare.Fingerprint)}
}

func newVote(key transactionKey, shard uint32, state wire.TxnState, timestamp uint64) *wire.Vote {
	return &wire.Vote{
		Shard: shard, IdHigh: key.id.High, IdLow: key.id.Low, Fingerprint: uint64(key.fingerprint), Timeline: testTimeline, State: state, Timestamp: timestamp,
	}
}

func (h *harness) deliverVote(key transactionKey, shard uint32, state wire.TxnState, timestamp uint64) {
	h.deliver(2, newVote(key, shard, state, timestamp))
}

func (h *harness) deliverRefusal(key transactionKey, shard uint32, failure wire.Failure, failedKey []byte) {
	vote := newVote(key, shard, aborted, 0)
	vote.Failure, vote.Key = failure, failedKey
	h.deliver(2, vote)
}

const (
	prepared  = wire.TxnState_TXN_STATE_PREPARED
	committed = wire.TxnState_TXN_STATE_COMMITTED
	aborted   = wire.TxnState_TXN_STATE_ABORTED
	forgotten = wire.TxnState_TXN_STATE_FORGOTTEN
)
