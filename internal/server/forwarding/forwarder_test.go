package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newMember(self kv.NodeID) *Forwarder {
	f := New(self)
	f.SetMembers([]kv.NodeID{4, 3, 2, 1}, []kv.NodeID{6, 5})
	return f
}

func TestMessageKeepsItsLaneAndUrgencyOnBothHops(t *testing.T) {
	origin := newMember(1)
	origin.SetRoutes(map[kv.NodeID]kv.NodeID{3: 2})
	for _, message := range []wire.Message{&wire.EpochRequest{Sequence: 7}, &wire.Lock{Shard: 7}, &wire.DiffRequest{Shard: 7}} {
		nextHop, routed := origin.RouteMessage(3, message)
		require.EqualValues(t, 2, nextHop)
		next, isValid := newMember(2).AcceptMessage(1, routed.(*wire.Forwarded))
		require.True(t, isValid)
		require.EqualValues(t, 3, next.To)
		require.Equal(t, wire.GetLane(message), wire.GetLane(next.Message))
		require.Equal(t, wire.IsUrgent(message), wire.IsUrgent(next.Message))
		next, isValid = newMember(3).AcceptMessage(2, next.Message.(*wire.Forwarded))
		require.True(t, isValid)
		require.Equal(t, wire.AppendMessage(nil, message), wire.AppendMessage(nil, next.Message))
	}
}

func TestHeartbeatsAndForwardedMessagesTakeTheDirectLink(t *testing.T) {
	origin := newMember(1)
	origin.SetRoutes(map[kv.NodeID]kv.NodeID{3: 2})
	for _, message := range []wire.Message{&wire.Heartbeat{}, &wire.DataProbe{}, &wire.LinkProbe{}, &wire.Forwarded{}} {
		nextHop, routed := origin.RouteMessage(3, message)
		require.EqualValues(t, 3, nextHop)
		require.Same(t, message, routed)
	}
}

func TestInvalidForwardedMessageIsDropped(t *testing.T) {
	const self, nonMember = 2, 9
	vote := &wire.Vote{}
	for name, test := range map[string]struct {
		from      kv.NodeID
		forwarded *wire.Forwarded
	}{
		"origin is not the sender":        {4, wire.NewForwarded(1, 3, vote)},
		"origin is no member":             {1, wire.NewForwarded(nonMember, self, vote)},
		"origin is the witness":           {1, wire.NewForwarded(kv.WitnessNode, self, vote)},
		"origin is the receiver":          {1, wire.NewForwarded(self, self, vote)},
		"intermediate is no member":       {nonMember, wire.NewForwarded(1, self, vote)},
		"destination is no member":        {1, wire.NewForwarded(1, nonMember, vote)},
		"other site names a local origin": {5, wire.NewForwarded(1, self, vote)},
		"both ends are in the other site": {5, wire.NewForwarded(5, 6, vote)},
		"local message":                   {3, wire.NewForwarded(1, self, &wire.SiteState{})},
		"nested envelope":                 {3, wire.NewForwarded(1, self, wire.NewForwarded(1, 4, vote))},
		"empty frame":                     {3, &wire.Forwarded{Origin: 1, Destination: self}},
	} {
		_, isValid := newMember(self).AcceptMessage(test.from, test.forwarded)
		require.False(t, isValid, name)
	}
}

func TestInvalidLaneSelectsAnExistingConnection(t *testing.T) {
	require.Equal(t, wire.ControlLane, wire.GetLane(&wire.Forwarded{}))
	require.Equal(t, wire.BulkLane, wire.GetLane(&wire.Forwarded{Lane: 256}))
}

func BenchmarkRouteMessageWithoutRoutes(b *testing.B) {
	f, message := newMember(1), &wire.Vote{}
	for b.Loop() {
		f.RouteMessage(2, message)
	}
}

func TestFirstAnswerToForwardedQueryTakesItsIntermediate(t *testing.T) {
	leader := newMember(3)
	_, isValid := leader.AcceptMessage(2, wire.NewForwarded(1, 3, &wire.Query{Shard: 5, IdHigh: 6, IdLow: 7}))
	require.True(t, isValid)
	requireNextHop := func(expected, destination kv.NodeID, vote *wire.Vote) {
		t.Helper()
		nextHop, routed := leader.RouteMessage(destination, vote)
		require.Equal(t, expected, nextHop)
		_, isForwarded := routed.(*wire.Forwarded)
		require.Equal(t, expected != destination, isForwarded)
	}
	answer := &wire.Vote{Shard: 5, IdHigh: 6, IdLow: 7}
	requireNextHop(4, 4, answer)
	requireNextHop(1, 1, &wire.Vote{Shard: 5, IdHigh: 8, IdLow: 7})
	requireNextHop(2, 1, answer)
	requireNextHop(1, 1, answer)
}
