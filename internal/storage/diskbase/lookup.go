package diskbase

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

// lookup implements storage.Lookup. It keeps the base from closing only during a step
// and its reads, because the caller's event loop may stop between two steps.
type lookup struct {
	base    *base
	changes tiers.AsyncLookup
}

// NewLookup implements storage.AsyncView.
func (v *view) NewLookup(keys [][]byte) (storage.Lookup, bool) {
	if v.levels != nil || !v.base.engine.environment.Reader.UsesQueue() {
		return nil, false
	}
	return &lookup{v.base, v.tables.NewAsyncLookup(keys)}, true
}

func (l *lookup) RunStep(notify func(), visit func(keyIndex int, row kv.Row)) storage.LookupStatus {
	if !l.base.beginUse() {
		return storage.LookupWouldBlock
	}
	status := l.changes.RunStep(func() {
		l.base.endUse()
		notify()
	}, func(keyIndex int, change storage.Change) {
		if row, exists := toRow(change); exists {
			visit(keyIndex, row)
		}
	})
	if status != storage.LookupPending {
		l.base.endUse()
	}
	return status
}

// toRow returns the row whose whole history is change, which has a zero Kind if there is none.
func toRow(change storage.Change) (kv.Row, bool) {
	row, exists := change.ApplyTo(nil)
	return row, exists && change.Kind != 0
}

// PollReads is diskread.Reader.Poll.
func (engine *Engine) PollReads() { engine.environment.Reader.Poll() }
