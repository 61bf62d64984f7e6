package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// batchInterval is that of a busy worker.
const batchInterval = 500 * time.Microsecond

// rowLookup reads a uniformly random row. For a declaration, it reads an absent key among existing ones.
type rowLookup struct {
	kind    rowKind
	keys    [][]byte
	isFound bool
	err     error

	// steps is nil if the lookup has to block.
	steps     storage.Lookup
	isPending atomic.Bool
}

func (r *replica) drawLookup(kind rowKind) *rowLookup {
	id := rand.IntN(r.workload.ShipmentCount)
	if kind == account {
		id = rand.IntN(r.workload.AccountCount)
	}
	return &rowLookup{kind: kind, keys: [][]byte{appendKey(make([]byte, 0, 64), kind, id)}}
}

func (l *rowLookup) visitRow(_ int, row kv.Row) {
	if l.isFound = true; l.kind != account {
		l.err = checkRow(row)
	}
}

func (l *rowLookup) checkResult() error {
	if l.isFound == (l.kind == declaration) {
		return fmt.Errorf("key %q exists: %t, expected the opposite", l.keys[0], l.isFound)
	}
	return l.err
}

func (l *rowLookup) runBlocking(view storage.View) error {
	return cmp.Or(view.Get(l.keys, l.visitRow), l.checkResult())
}

func (l *rowLookup) runStep(view storage.View) (isFinished bool, _ error) {
	if l.isPending.Swap(true) {
		return false, nil
	}
	if l.steps == nil {
		return true, l.runBlocking(view)
	}
	switch l.steps.RunStep(func() { l.isPending.Store(false) }, l.visitRow) {
	case storage.LookupPending:
		return false, nil
	case storage.LookupFinished:
		return true, l.checkResult()
	default:
		return true, l.runBlocking(view)
	}
}

// lookUpInBatches looks up rows as a worker does, by starting -readers of them in each batch. It returns their number.
func (r *replica) lookUpInBatches(view storage.View, kind rowKind) (count int, err error) {
	const batchCount = 100
	var running []*rowLookup
	for batchIndex := 0; batchIndex < batchCount || len(running) > 0; batchIndex++ {
		for index := 0; index < *readerCount && batchIndex < batchCount; index++ {
			started := r.drawLookup(kind)
			started.steps, _ = view.(storage.AsyncView).NewLookup(started.keys)
			running, count = append(running, started), count+1
		}
		r.engine.PollReads()
		running = slices.DeleteFunc(running, func(l *rowLookup) bool {
			isFinished, stepErr := l.runStep(view)
			err = cmp.Or(err, stepErr)
			return isFinished
		})
		r.engine.PollReads()
		time.Sleep(batchInterval)
	}
	return count, err
}
