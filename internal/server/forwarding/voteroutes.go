package forwarding

import (
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const voteRouteSlotCount = 1024

// voteRouteTable returns the answer to a forwarded wire.Query through that query's intermediate, because the origin may have
// avoided a link that the failure detector considers healthy. A collision loses the older route, and the origin repeats its query.
type voteRouteTable [voteRouteSlotCount]atomic.Pointer[voteRoute]

type voteRoute struct {
	key          voteKey
	intermediate kv.NodeID
}

type voteKey struct {
	id      kv.TxnID
	shard   uint32
	gateway kv.NodeID
}

// getSlot separates the queries of one transaction. The low half of an ID is random.
func (t *voteRouteTable) getSlot(key voteKey) *atomic.Pointer[voteRoute] {
	return &t[(key.id.Low+uint64(key.shard)+uint64(key.gateway)<<5)%voteRouteSlotCount]
}

func (t *voteRouteTable) recordQuery(origin, intermediate kv.NodeID, query *wire.Query) {
	key := voteKey{query.TxnID(), query.Shard, origin}
	t.getSlot(key).Store(&voteRoute{key, intermediate})
}

// takeIntermediate returns zero unless vote is the first answer to a forwarded query from destination.
func (t *voteRouteTable) takeIntermediate(destination kv.NodeID, vote *wire.Vote) kv.NodeID {
	key := voteKey{vote.TxnID(), vote.Shard, destination}
	slot := t.getSlot(key)
	if route := slot.Load(); route != nil && route.key == key && slot.CompareAndSwap(route, nil) {
		return route.intermediate
	}
	return 0
}
