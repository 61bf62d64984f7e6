package shardstate

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// These bound the memory that a prepareTable keeps for reuse.
const (
	maxFreeBytes     = 160 << 10
	maxFreeBodyBytes = 2 << 10
)

// Prepare is a replicated yes vote.
type Prepare struct {
	// Commit has the vote as its timestamp.
	kv.Commit
	// body is the record's encoding, which Commit and readLocks alias.
	body      []byte
	readLocks []byte
	isDecided bool
	// isShared keeps the memory from being reused, because it may be referenced outside the table.
	isShared bool
}

func (p *Prepare) measureBytes() int { return int(unsafe.Sizeof(*p)) + cap(p.body) }

func (p *Prepare) getStatus() Status {
	return Status{wire.TxnState_TXN_STATE_PREPARED, p.Timestamp, p.Fingerprint}
}

// DecodeClaim returns the locks of the prepare, for a new leader.
func (p *Prepare) DecodeClaim() locks.Claim {
	claim := locks.Claim{Mutations: p.Mutations}
	keyCount, length := binary.Uvarint(p.readLocks)
	reader := recordReader{rest: p.readLocks[max(length, 0):]}
	for ; keyCount > 0 && len(reader.rest) > 0; keyCount-- {
		claim.ReadKeys = append(claim.ReadKeys, reader.readField())
	}
	for len(reader.rest) > 0 {
		claim.ReadRanges = append(claim.ReadRanges, kv.Range{Start: reader.readField(), End: reader.readField()})
	}
	return claim
}

// prepareTable holds the undecided prepares. The zero value is empty.
type prepareTable struct {
	byID kv.TxnMap[*Prepare]
	// queue is in vote order. After removeDecided, its first element is undecided.
	queue     []*Prepare
	free      []*Prepare
	freeBytes int
}

// add copies the prepare that body encodes. body must be well-formed, and the table must not have its ID.
func (t *prepareTable) add(body []byte) *Prepare {
	prepare := t.allocate()
	prepare.body, prepare.isDecided = append(prepare.body[:0], body...), false
	prepare.readLocks, _ = prepare.CutFrom(prepare.body)
	t.byID.Put(prepare.ID, prepare)
	t.queue = append(t.queue, prepare)
	return prepare
}

func (t *prepareTable) allocate() *Prepare {
	last := len(t.free) - 1
	if last < 0 {
		return &Prepare{}
	}
	prepare := t.free[last]
	t.free[last], t.free, t.freeBytes = nil, t.free[:last], t.freeBytes-prepare.measureBytes()
	return prepare
}

// decide removes and returns the prepare of id, or returns nil. The result is valid until removeDecided.
func (t *prepareTable) decide(id kv.TxnID) *Prepare {
	prepare, _ := t.byID.Get(id)
	if prepare != nil {
		prepare.isDecided = true
		t.byID.Delete(id)
	}
	return prepare
}

// removeDecided returns the undecided prepare with the lowest vote, or nil.
func (t *prepareTable) removeDecided() *Prepare {
	for ; len(t.queue) > 0; t.queue[0], t.queue = nil, t.queue[1:] {
		first := t.queue[0]
		if !first.isDecided {
			return first
		}
		if !first.isShared && cap(first.body) <= maxFreeBodyBytes && t.freeBytes < maxFreeBytes {
			t.free, t.freeBytes = append(t.free, first), t.freeBytes+first.measureBytes()
		}
	}
	return nil
}

// listUndecided iterates in vote order. The caller may retain the prepares.
func (t *prepareTable) listUndecided() iter.Seq[*Prepare] {
	return func(yield func(*Prepare) bool) {
		for _, prepare := range t.queue {
			if prepare.isDecided {
				continue
			}
			if prepare.isShared = true; !yield(prepare) {
				return
			}
		}
	}
}
