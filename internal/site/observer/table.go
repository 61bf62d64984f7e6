package observer

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Table is an observer's memory of other nodes' disks. Its owner, a node or the witness, stores it.
// A node's stamp never falls, and outlasts its membership, because a removed ID can be added again.
type Table struct {
	stamps *wire.ObservedStamps
	// hasUnsavedChanges means that stamps has changed since TakeChanges last returned true.
	hasUnsavedChanges bool
	savedAt           time.Duration
}

// NewTable returns a Table that keeps its state in stamps.
func NewTable(stamps *wire.ObservedStamps) *Table { return &Table{stamps: stamps} }

// HandleRequest returns the reply to a request of node, or nil. With mustSync, it may leave only once the table is durable.
func (t *Table) HandleRequest(node kv.NodeID, request *wire.ObserverRequest) (reply *wire.ObserverReply, mustSync bool) {
	index, isKnown := slices.BinarySearchFunc(t.stamps.Entries, uint32(node), func(entry *wire.ObservedStamps_Entry, node uint32) int {
		return cmp.Compare(entry.Node, node)
	})
	reply = &wire.ObserverReply{Step: request.Step, Nonce: request.Nonce}
	if isKnown {
		reply.Stamp = t.stamps.Entries[index].Stamp
	}
	if request.Stamp.IsAfter(reply.Stamp) && (isKnown || !request.IsUnvouched) {
		if !isKnown {
			t.stamps.Entries = slices.Insert(t.stamps.Entries, index, &wire.ObservedStamps_Entry{Node: uint32(node)})
		}
		t.stamps.Entries[index].Stamp, reply.Stamp, t.hasUnsavedChanges = request.Stamp, request.Stamp, true
	}
	if request.Step == wire.ObserverRequest_REFRESH && !reply.Stamp.IsAfter(request.Stamp) {
		return nil, false
	}
	return reply, request.Step == wire.ObserverRequest_REGISTER
}

// TakeChanges reports whether the owner must store the table now. isUrgent means that a reply waits for that.
func (t *Table) TakeChanges(now time.Duration, isUrgent bool) bool {
	if !t.hasUnsavedChanges || !isUrgent && now-t.savedAt < timing.StampSyncInterval {
		return false
	}
	t.hasUnsavedChanges, t.savedAt = false, now
	return true
}
