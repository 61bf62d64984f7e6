package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/prefetch"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// A request's chain is the message, its lists, the bytes of their keys, and then the lookups of those keys.
const (
	messageDepth prefetch.Depth = iota
	listDepth
	keyBytesDepth
	lookupDepth
)

// PrefetchMessages implements actor.Prefetcher.
func (w *Worker) PrefetchMessages(messages []wire.Message) {
	for depth := range lookupDepth + storage.KeyDepthCount {
		for _, message := range messages {
			switch message := message.(type) {
			case *wire.Prepare:
				if l := findPrefetchLeader(w, message, depth); l != nil {
					l.prefetchPrepare(message, depth)
				}
			case *wire.Read:
				if l := findPrefetchLeader(w, message, depth); l != nil {
					l.prefetchReadKeys(message.Keys, depth)
				}
			case *wire.Decide:
				if l := findPrefetchLeader(w, message, depth); l != nil {
					l.PrefetchTransaction(message.TxnID(), false, depth-listDepth)
				}
			case *wire.Raft:
				prefetchRaft(message, depth)
			}
		}
	}
}

// findPrefetchLeader prefetches message at messageDepth. After that it returns the leader of its shard, or nil.
func findPrefetchLeader[T any, Pointer interface {
	*T
	GetShard() uint32
}](w *Worker, message Pointer, depth prefetch.Depth) *leader {
	if depth == messageDepth {
		prefetch.Value(message)
	} else if r := w.byShard[kv.ShardID(message.GetShard())]; r != nil {
		return r.leader
	}
	return nil
}

func prefetchRaft(message *wire.Raft, depth prefetch.Depth) {
	switch {
	case depth == messageDepth:
		prefetch.Value(message)
	case depth == listDepth:
		prefetch.Slice(message.Entries)
	case depth == listDepth+1 && len(message.Entries) > 0:
		prefetch.Value(message.Entries[0])
	}
}

func (l *leader) prefetchPrepare(request *wire.Prepare, depth prefetch.Depth) {
	l.prefetchReadKeys(request.ReadKeys, depth)
	if depth == listDepth {
		prefetch.Slice(request.Mutations)
		l.replica.state.PrefetchStatus(request.TxnID())
		l.transactions.Prefetch(request.TxnID())
	}
	mutations := kv.Mutations(request.Mutations)
	for count := 0; count < storage.MaxPrefetchedKeyCount && depth >= lookupDepth; count++ {
		mutation, rest, ok := mutations.Cut()
		if mutations = rest; !ok {
			return
		}
		if depth == lookupDepth {
			l.locks.PrefetchKey(mutation.Key)
		}
		if mutation.Kind == kv.Add || len(request.Conditions) > 0 {
			l.replica.store.PrefetchKey(mutation.Key, depth-lookupDepth)
		}
	}
}

func (l *leader) prefetchReadKeys(keys [][]byte, depth prefetch.Depth) {
	keys = keys[:min(len(keys), storage.MaxPrefetchedKeyCount)]
	if depth == listDepth {
		prefetch.Slice(keys)
		return
	}
	for _, key := range keys {
		switch depth {
		case keyBytesDepth:
			prefetch.Slice(key)
		case lookupDepth:
			l.locks.PrefetchKey(key)
		}
		l.replica.store.PrefetchKey(key, depth-lookupDepth)
	}
}

// PrefetchTransaction implements shardstate.Observer.
func (l *leader) PrefetchTransaction(id kv.TxnID, isOutcome bool, depth prefetch.Depth) {
	switch {
	case depth == 0:
		l.transactions.Prefetch(id)
	case depth == 1:
		t, _ := l.transactions.Get(id)
		prefetch.Value(t)
	case isOutcome:
		if t, _ := l.transactions.Get(id); t != nil {
			l.locks.PrefetchRelease(t.grant, depth-2)
		}
	}
}
