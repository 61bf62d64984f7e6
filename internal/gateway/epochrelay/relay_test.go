package epochrelay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const testTimeline = 7

// newSite returns a primary whose control nodes are 1 to 3.
func newSite(nodeCount int) *wire.SiteState {
	site := &wire.SiteState{
		Site: "east", Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY, Timeline: testTimeline},
		Control: &wire.Placement{Nodes: []uint32{1, 2, 3}}, DeploymentVersion: uint32(version.V6),
	}
	for id := range uint32(nodeCount) {
		site.Members = append(site.Members, &wire.Member{Id: id + 1, Site: "east"})
	}
	return site
}

type harness struct {
	t     *testing.T
	env   *actortest.Env
	relay *Relay
}

func newHarness(t *testing.T) *harness {
	env := actortest.NewEnv(1)
	h := &harness{t, env, New(env, env.ReadClocks)}
	h.relay.Receive(4, newSite(9))
	h.relay.Tick()
	return h
}

func (h *harness) takeFetch() *wire.EpochRequest {
	h.t.Helper()
	sent := actortest.Take[*wire.EpochRequest](h.env)
	if len(sent) != 3 {
		h.t.Fatalf("the relay sent %d requests, expected one for each of 3 control nodes", len(sent))
	}
	return sent[0].Message
}

// completeFetch returns the epoch that each node can prove with what the relay sends to it.
func (h *harness) completeFetch(request *wire.EpochRequest, epoch, timeline uint64) map[kv.NodeID]uint64 {
	h.relay.Receive(1, &wire.EpochResponse{Sequence: request.Sequence, ReplicaId: 1, Term: 1, Epoch: epoch, Voters: []uint64{1, 2, 3}, Timeline: timeline})
	h.relay.Receive(2, &wire.EpochResponse{Sequence: request.Sequence, ReplicaId: 2, Term: 1})
	epochs, responses := map[kv.NodeID]uint64{}, make([]wire.EpochResponses, 10)
	for _, sent := range actortest.Take[*wire.EpochResponse](h.env) {
		if leader := responses[sent.To].AddResponse(sent.Message); leader != nil {
			epochs[sent.To] = leader.Epoch
		}
	}
	return epochs
}

func (h *harness) requireEpochs(actual, expected map[kv.NodeID]uint64) {
	h.t.Helper()
	if !maps.Equal(actual, expected) {
		h.t.Fatalf("the relayed epochs by node are %v, expected %v", actual, expected)
	}
}

func TestRelayMergesLaterRequestsIntoItsNextFetch(t *testing.T) {
	h := newHarness(t)
	h.relay.Receive(5, &wire.EpochRelayRequest{Sequence: 50})
	first := h.takeFetch()
	h.relay.Receive(6, &wire.EpochRelayRequest{Sequence: 60, Timeline: testTimeline, UsedEpoch: 150})
	h.relay.Receive(7, &wire.EpochRelayRequest{Sequence: 70})
	h.relay.Receive(7, &wire.EpochRelayRequest{Sequence: 71})
	h.requireEpochs(h.completeFetch(first, 100, testTimeline), map[kv.NodeID]uint64{5: 100})

	second := h.takeFetch()
	if second.ExtraEpochCount != 1 || second.UsedEpoch != 150 {
		t.Fatalf("the merged fetch is %v, expected extra_epoch_count 1 and used_epoch 150", second)
	}
	h.requireEpochs(h.completeFetch(first, 101, testTimeline), nil)
	h.requireEpochs(h.completeFetch(second, 200, testTimeline), map[kv.NodeID]uint64{6: 200, 7: 201})
}

func TestUnansweredFetchesSlowTheRelayDown(t *testing.T) {
	h := newHarness(t)
	for range maxOverlapCount {
		h.relay.Receive(5, &wire.EpochRelayRequest{Sequence: 50})
		h.takeFetch()
		h.env.Clock += 2 * time.Millisecond
	}
	h.relay.Receive(5, &wire.EpochRelayRequest{Sequence: 51})
	if count := len(actortest.Take[*wire.EpochRequest](h.env)); count != 0 {
		t.Fatalf("with %d fetches in flight, the relay sent %d more requests", maxOverlapCount, count)
	}
	h.env.Clock += timing.EpochRetransmitInterval
	h.relay.Receive(5, &wire.EpochRelayRequest{Sequence: 52})
	h.requireEpochs(h.completeFetch(h.takeFetch(), 100, testTimeline), map[kv.NodeID]uint64{5: 100})
}

func TestSlowRelayedFetchIsNotRepeatedDirectly(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	selector := NewSelector(7, 0)
	selector.SetSite(newSite(103))
	for range 2 * averagedResponseCount {
		selector.RecordResponse(4, roundTrip)
	}
	if timeout := selector.GetRetransmitTimeout(); timeout <= roundTrip || timeout > 2*roundTrip {
		t.Fatalf("with fetches of %v, the timeout is %v, expected up to twice that", roundTrip, timeout)
	}
}

func TestRelayOnOtherTimelinePassesOnNoUsedEpoch(t *testing.T) {
	h := newHarness(t)
	h.relay.Receive(5, &wire.EpochRelayRequest{Sequence: 50, Timeline: testTimeline + 1, UsedEpoch: 150})
	h.requireEpochs(h.completeFetch(h.takeFetch(), 100, testTimeline+1), nil)
}

func TestNoNodeAnswersMoreThanTheRootOfTheSite(t *testing.T) {
	site := newSite(103)
	clientCounts := map[kv.NodeID]int{}
	for _, node := range site.ListLocalNodes() {
		selector := NewSelector(node, 0)
		selector.SetSite(site)
		clientCounts[selector.SelectRelay(0)]++
	}
	if highest := slices.Max(slices.Collect(maps.Values(clientCounts))); clientCounts[0] != 3 || len(clientCounts) != 11 || highest != 10 {
		t.Fatalf("the gateway counts by relay are %v, expected 10 relays with 10 each, and 3 direct gateways", clientCounts)
	}
}

func TestSmallOrOlderSiteUsesNoRelay(t *testing.T) {
	older := newSite(103)
	older.DeploymentVersion = uint32(version.V5)
	for _, site := range []*wire.SiteState{newSite(MinRelayedNodeCount - 1), older} {
		selector := NewSelector(9, 0)
		if selector.SetSite(site); selector.UsesRelays() {
			t.Errorf("a site of %d nodes at version %d uses relays", len(site.Members), site.DeploymentVersion)
		}
	}
}

func TestSelectorAvoidsDeadDrainingAndSilentRelays(t *testing.T) {
	selector := NewSelector(12, 0)
	selector.SetSite(newSite(103))
	requireRelay := func(now time.Duration, expected kv.NodeID) {
		t.Helper()
		if relay := selector.SelectRelay(now); relay != expected {
			t.Fatalf("the relay at %v is node %d, expected %d", now, relay, expected)
		}
	}
	requireRelay(0, 9)
	selector.RecordResponse(9, time.Millisecond)
	requireRelay(time.Second, 9)
	requireRelay(time.Second+timing.EpochRelayTimeout, 10)
	selector.SetLiveness(&wire.Liveness{Dead: []uint32{10}, DrainingPeers: []uint32{11}})
	requireRelay(time.Second+timing.EpochRelayTimeout, 12)
	requireRelay(time.Second+timing.EpochRelayTimeout+timing.EpochRelayRetryDelay, 9)
}
