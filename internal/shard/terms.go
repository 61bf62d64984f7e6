package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// TermTable holds the terms of a node's replicas, with which clients confirm direct reads (T6).
// A worker updates it before the messages of its batch are sent, so no replica has voted in
// a higher term than the table shows. It is safe for concurrent use, and the zero value is empty.
type TermTable struct {
	mutex   sync.Mutex
	current atomic.Pointer[plimsollv1.ReplicaTerms]
}

type replicaTerm struct {
	shard           kv.ShardID
	replicaID, term uint64
}

// GetTerms returns the same immutable value, which may be nil, until a term or a replica changes.
func (table *TermTable) GetTerms() *plimsollv1.ReplicaTerms { return table.current.Load() }

func (table *TermTable) replace(previous, next []replicaTerm) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	ids, terms := slices.Clone(table.GetTerms().GetReplicaIds()), slices.Clone(table.GetTerms().GetTerms())
	for _, entry := range previous {
		ids[entry.shard], terms[entry.shard] = 0, 0
	}
	for _, entry := range next {
		for len(ids) <= int(entry.shard) {
			ids, terms = append(ids, 0), append(terms, 0)
		}
		ids[entry.shard], terms[entry.shard] = entry.replicaID, entry.term
	}
	table.current.Store(&plimsollv1.ReplicaTerms{ReplicaIds: ids, Terms: terms})
}

// termPublisher keeps one worker's entries of a TermTable current.
type termPublisher struct{ published, scratch []replicaTerm }

func (p *termPublisher) publish(table *TermTable, replicas []*replica) {
	p.scratch = p.scratch[:0]
	for _, r := range replicas {
		if r.raft.MayAnswer() {
			p.scratch = append(p.scratch, replicaTerm{r.shard, r.raft.ID(), r.raft.Term()})
		}
	}
	if table != nil && !slices.Equal(p.scratch, p.published) {
		table.replace(p.published, p.scratch)
		p.published, p.scratch = p.scratch, p.published
	}
}
