package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// A request follows chains of pointers through memory that is in no CPU cache: its message, which another core has
// written, the slots of its ID and keys, and their rows and locks. A worker therefore follows the chains of several
// requests at once, one link per pass. Nothing here changes a result. See journal/request-prefetching.md.

// maxPrefetchedKeyCount applies to each list of keys in a request.
const maxPrefetchedKeyCount = 8

// keyPrefetcher has the keys of the requests that a worker will receive next.
type keyPrefetcher struct {
	rows  storage.ReadPrefetcher
	locks locks.SearchPrefetcher[*transaction]
}

// Prefetch implements actor.Prefetcher.
func (w *Worker) Prefetch(messages []wire.Message) {
	for _, message := range messages {
		switch request := message.(type) {
		case *wire.Prepare:
			prefetch.Value(request)
		case *wire.Read:
			prefetch.Value(request)
		case *wire.Decide:
			prefetch.Value(request)
		case *wire.Raft:
			prefetch.Value(request)
		}
	}
	for _, message := range messages {
		w.prefetchFields(message)
	}
	for _, message := range messages {
		prefetchKeyBytes(message)
	}
	for _, message := range messages {
		w.prefetchTargets(message)
	}
	w.prefetcher.rows.Finish()
	w.prefetcher.locks.Finish()
}

// findLeader returns nil unless this worker has the primary leader of shard.
func (w *Worker) findLeader(shard uint32) *primaryLeader {
	if r := w.replicas.byShard[kv.ShardID(shard)]; r != nil {
		return r.primary
	}
	return nil
}

// prefetchFields requests what message points to, and the slots of its ID.
func (w *Worker) prefetchFields(message wire.Message) {
	switch request := message.(type) {
	case *wire.Prepare:
		prefetch.Slice(request.Mutations)
		prefetch.Slice(request.ReadKeys)
		prefetch.Slice(request.Conditions)
		if l := w.findLeader(request.Shard); l != nil && !l.shouldDelay(request) {
			l.state.PrefetchStatus(request.TxnID())
			l.transactions.byID.Prefetch(request.TxnID())
			prefetch.Slice(l.direct.barriers.list)
		}
	case *wire.Read:
		prefetch.Slice(request.Keys)
	case *wire.Decide:
		if l := w.findLeader(request.Shard); l != nil {
			l.transactions.byID.Prefetch(request.TxnID())
		}
	}
}

func prefetchKeyBytes(message wire.Message) {
	switch request := message.(type) {
	case *wire.Prepare:
		for _, key := range limitKeys(request.ReadKeys) {
			prefetch.Slice(key)
		}
		for _, condition := range limitKeys(request.Conditions) {
			prefetch.Slice(condition.GetKey())
		}
	case *wire.Read:
		for _, key := range limitKeys(request.Keys) {
			prefetch.Slice(key)
		}
	}
}

func limitKeys[Key any](keys []Key) []Key { return keys[:min(len(keys), maxPrefetchedKeyCount)] }

// prefetchTargets requests the transaction that message decides, or passes its keys to the keyPrefetcher.
func (w *Worker) prefetchTargets(message wire.Message) {
	switch request := message.(type) {
	case *wire.Prepare:
		if l := w.findLeader(request.Shard); l != nil && !l.shouldDelay(request) {
			w.prefetcher.addPrepare(l, request)
		}
	case *wire.Read:
		if l := w.findLeader(request.Shard); l != nil {
			for _, key := range limitKeys(request.Keys) {
				w.prefetcher.addKey(l, key, true)
			}
		}
	case *wire.Decide:
		if l := w.findLeader(request.Shard); l != nil {
			t, _ := l.transactions.byID.Get(request.TxnID())
			prefetch.Value(t)
		}
	}
}

func (p *keyPrefetcher) addPrepare(l *primaryLeader, request *wire.Prepare) {
	for _, key := range limitKeys(request.ReadKeys) {
		p.addKey(l, key, false)
	}
	for _, condition := range limitKeys(request.Conditions) {
		p.addKey(l, condition.GetKey(), true)
	}
	mutation, rest, ok := kv.Mutations(request.Mutations).Cut()
	for count := 0; ok && count < maxPrefetchedKeyCount; count++ {
		if mutation.Kind == kv.Add {
			p.rows.Add(l.store, mutation.Key, true)
		}
		p.locks.Add(l.locks, mutation.Key)
		mutation, rest, ok = rest.Cut()
	}
}

func (p *keyPrefetcher) addKey(l *primaryLeader, key []byte, needsValue bool) {
	p.rows.Add(l.store, key, needsValue)
	p.locks.Add(l.locks, key)
}

// PrefetchRecords implements shardstate.Observer.
func (table *transactionTable) PrefetchRecords(records []shardstate.TransactionRecord) {
	for _, record := range records {
		table.byID.Prefetch(record.ID)
	}
	var transactions [shardstate.MaxPrefetchedRecordCount]*transaction
	for index, record := range records {
		transactions[index], _ = table.byID.Get(record.ID)
		prefetch.Value(transactions[index])
	}
	released := make([]*locks.Grant[*transaction], 0, len(transactions))
	for index, record := range records {
		t := transactions[index]
		if t == nil || t.grant == nil {
			continue
		}
		if t.inDoubt.node.PrefetchNeighbors(); t.phase == phaseVoting && t.request != nil {
			prefetch.Value(&t.request.LockOwner)
		}
		if !record.IsPrepare {
			released = append(released, t.grant)
		}
	}
	table.locks.PrefetchReleases(released)
}
