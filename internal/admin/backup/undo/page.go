package undo

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// rowOverheadBytes is the memory of a row beside its key and value.
const rowOverheadBytes = 160

// row is a key that the window has changed.
type row struct {
	key []byte
	// version is what a read returned at the end of the window: zero if the row was absent.
	version client.Timestamp
	// oldValue and existed are the state before the window.
	oldValue       []byte
	existed        bool
	isChangedLater bool
	action         Action
	// maxValueBytes is the largest value that the log has from the window on. A read of the row can return that much.
	maxValueBytes int
}

func (r *row) getByteCount() int { return rowOverheadBytes + len(r.key) + len(r.oldValue) }

func (r *row) recordValueSize(record recordfile.Record) {
	r.maxValueBytes = max(r.maxValueBytes, len(record.Payload))
}

func (r *row) chooseAction(current client.Value) Action {
	switch {
	case current.Found == r.existed && bytes.Equal(current.Data, r.oldValue):
		return Keep
	case r.isChangedLater || current.Version != r.version:
		return Skip
	case r.existed:
		return Restore
	}
	return Delete
}

func (r *row) needsWrite() bool { return r.action == Restore || r.action == Delete }

// page is consecutive rows in key order, within a memory budget.
type page struct {
	rows []*row
	keys recordfile.KeyList
	// nextKey starts the next page. It is nil for the last one.
	nextKey             []byte
	byteCount, maxBytes int
}

// trimTo leaves the last rows to the next page, until one row or at most maxBytes remain.
func (p *page) trimTo(maxBytes int) {
	for last := len(p.rows) - 1; last > 0 && p.byteCount > maxBytes; last-- {
		p.nextKey, p.byteCount = p.rows[last].key, p.byteCount-p.rows[last].getByteCount()
		p.rows, p.keys = slices.Delete(p.rows, last, last+1), p.keys[:last]
	}
}

// applyOldRecord applies a row of the base, or a mutation from before the window.
func (p *page) applyOldRecord(record recordfile.Record) {
	if index, found := p.keys.Find(record.Key); found {
		row := p.rows[index]
		merged, _ := changelog.Merge(kv.Mutation{Kind: kv.Put, Payload: row.oldValue}, record.Mutation)
		p.byteCount += len(merged.Payload) - len(row.oldValue)
		row.oldValue, row.existed = bytes.Clone(merged.Payload), merged.Kind == kv.Put
		p.trimTo(p.maxBytes)
	}
}

func (p *page) markChanged(record recordfile.Record) {
	if index, found := p.keys.Find(record.Key); found {
		p.rows[index].recordValueSize(record)
	}
	p.markKeyChanged(record.Key)
}

// markKeyChanged notes a mutation from after the window. For a row that the window has left present, the version decides.
func (p *page) markKeyChanged(key []byte) {
	if index, found := p.keys.Find(key); found && p.rows[index].version == 0 {
		p.rows[index].isChangedLater = true
	}
}

// keyCollector finds the lowest keys of a range that the window has changed. It is the
// recordfile.Filter of the keys that can still be among them, which readers use concurrently.
type keyCollector struct {
	keys                atomic.Pointer[recordfile.KeyRange]
	rows                map[string]*row
	nextKey             []byte
	byteCount, maxBytes int
}

func newKeyCollector(keys kv.Range, maxBytes int) *keyCollector {
	c := &keyCollector{rows: make(map[string]*row), maxBytes: maxBytes}
	c.keys.Store(new(recordfile.KeyRange(keys)))
	return c
}

func (c *keyCollector) Contains(key []byte) bool { return c.keys.Load().Contains(key) }

func (c *keyCollector) Overlaps(bounds recordfile.Bounds) bool { return c.keys.Load().Overlaps(bounds) }

// addRecord takes the next mutation of the window.
func (c *keyCollector) addRecord(record recordfile.Record) {
	if !c.Contains(record.Key) {
		return
	}
	changed := c.rows[string(record.Key)]
	if changed == nil {
		changed = &row{key: bytes.Clone(record.Key)}
		c.rows[string(record.Key)] = changed
		c.byteCount += changed.getByteCount()
	}
	changed.recordValueSize(record)
	if changed.version = client.Timestamp(record.Timestamp); record.Kind == kv.Delete {
		changed.version = 0
	}
	if c.byteCount > c.maxBytes && len(c.rows) > 1 {
		kept := c.finishPage(c.maxBytes * 3 / 4)
		c.nextKey, c.byteCount = kept.nextKey, kept.byteCount
		c.keys.Store(&recordfile.KeyRange{Start: c.keys.Load().Start, End: c.nextKey})
		maps.DeleteFunc(c.rows, func(key string, _ *row) bool { return key >= string(c.nextKey) })
	}
}

func (c *keyCollector) finishPage(maxBytes int) *page {
	p := &page{nextKey: c.nextKey, byteCount: c.byteCount, maxBytes: maxBytes}
	p.rows = slices.SortedFunc(maps.Values(c.rows), func(left, right *row) int { return bytes.Compare(left.key, right.key) })
	for _, row := range p.rows {
		p.keys = append(p.keys, row.key)
	}
	p.trimTo(maxBytes)
	return p
}
