// Package membase implements storage.Base in memory, for the simulator and for
// tests. It is deterministic, and every committed batch is "durable": Clone
// returns what a disk would hold after a crash.
package membase

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// DefaultKeyListLimit is the number of changed-key lists that a base retains.
const DefaultKeyListLimit = 64

// Engine implements storage.Engine. It is safe for concurrent use.
type Engine struct {
	// KeyListLimit may be changed before the first base is opened.
	KeyListLimit int

	mutex  sync.Mutex
	states map[kv.ShardID]*state
	spool  map[storage.SpoolPageID][]byte
	// outageSegments has immutable values, which clones share.
	outageSegments map[storage.OutageSegmentID][][]byte
}

// NewEngine returns an engine without any bases.
func NewEngine() *Engine {
	return &Engine{
		KeyListLimit: DefaultKeyListLimit, states: map[kv.ShardID]*state{}, spool: map[storage.SpoolPageID][]byte{},
		outageSegments: map[storage.OutageSegmentID][][]byte{},
	}
}

// Clone returns an independent engine with the committed state of every base.
func (engine *Engine) Clone() *Engine {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	return &Engine{KeyListLimit: engine.KeyListLimit, states: maps.Clone(engine.states), spool: maps.Clone(engine.spool), outageSegments: maps.Clone(engine.outageSegments)}
}

// OpenBase implements storage.Engine.
func (engine *Engine) OpenBase(shard kv.ShardID) (storage.Base, error) {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	if engine.states[shard] == nil {
		engine.states[shard] = &state{meta: map[string][]byte{}, pins: map[string]storage.View{}}
	}
	return &base{engine: engine, shard: shard}, nil
}

// DestroyBase implements storage.Engine.
func (engine *Engine) DestroyBase(shard kv.ShardID) error {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	delete(engine.states, shard)
	return nil
}

type base struct {
	engine *Engine
	shard  kv.ShardID
	// closed is guarded by the engine's mutex.
	closed bool
}

// getState requires the engine's mutex.
func (b *base) getState() (*state, error) {
	current := b.engine.states[b.shard]
	if b.closed || current == nil {
		return nil, storage.ErrClosed
	}
	return current, nil
}

func (b *base) NewView() (storage.View, error) {
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	current, err := b.getState()
	if err != nil {
		return nil, err
	}
	return current, nil
}

func (b *base) NewBatch(recordKeys bool) (storage.Batch, error) {
	return &batch{base: b, recordKeys: recordKeys}, nil
}

func (b *base) TakeRetainedBatch() *storage.RetainedBatch {
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	current, err := b.getState()
	if err != nil || current.retained == nil {
		return nil
	}
	retained := current.retained
	return &storage.RetainedBatch{Batch: &batch{base: b, changes: retained.changes, isRetained: true}, Timestamp: retained.timestamp, Description: retained.description}
}

func (b *base) Pin(name string, view storage.View) error {
	pinned := view.(*state)
	return b.updatePins(func(pins map[string]storage.View) {
		pins[name] = &state{timestamp: pinned.timestamp, rows: pinned.rows, historyStart: pinned.timestamp}
	})
}

func (b *base) PinWithChanges(name string, view storage.View, timestamp kv.Timestamp, changes iter.Seq[storage.Change]) error {
	var rows []kv.Row
	if view != nil {
		rows = view.(*state).rows
	}
	var copied batch
	for change := range changes {
		if err := copied.Append(change); err != nil {
			return err
		}
	}
	return b.Pin(name, &state{timestamp: timestamp, rows: mergeChanges(rows, copied.changes)})
}

func (b *base) Unpin(name string) error {
	return b.updatePins(func(pins map[string]storage.View) { delete(pins, name) })
}

func (b *base) updatePins(update func(pins map[string]storage.View)) error {
	return b.updateState(func(next *state) {
		next.pins = maps.Clone(next.pins)
		update(next.pins)
	})
}

func (b *base) updateState(update func(next *state)) error {
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	previous, err := b.getState()
	if err != nil {
		return err
	}
	next := *previous
	update(&next)
	b.engine.states[b.shard] = &next
	return nil
}

func (b *base) OpenPins() (map[string]storage.View, error) {
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	current, err := b.getState()
	if err != nil {
		return nil, err
	}
	return maps.Clone(current.pins), nil
}

func (b *base) Close() error {
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	b.closed = true
	return nil
}

// keyList is the keys of one batch.
type keyList struct {
	timestamp kv.Timestamp
	keys      []listedKey
	// current is the result of the last call of Next.
	current listedKey
}

type listedKey struct {
	key []byte
	// deletionVersion is zero unless the change is a deletion with a version.
	deletionVersion kv.Timestamp
}

func (list *keyList) Next() ([]byte, bool, error) {
	if len(list.keys) == 0 {
		return nil, false, nil
	}
	list.current, list.keys = list.keys[0], list.keys[1:]
	return list.current.key, true, nil
}

func (list *keyList) GetMaxVersion() storage.VersionBound {
	return storage.VersionBound{Version: cmp.Or(list.current.deletionVersion, list.timestamp), IsExact: list.current.deletionVersion != 0}
}

// state is immutable, so it also serves as a storage.View.
type state struct {
	timestamp kv.Timestamp
	rows      []kv.Row
	meta      map[string][]byte
	// keyLists covers every change above historyStart.
	keyLists     []keyList
	historyStart kv.Timestamp
	pins         map[string]storage.View
	segments     map[string][]byte
	// retained is nil unless a batch has been retained.
	retained *retainedBatch
}

type retainedBatch struct {
	changes     []storage.Change
	timestamp   kv.Timestamp
	description []byte
}

func (s *state) Timestamp() kv.Timestamp { return s.timestamp }

func (s *state) EstimateBytes() (byteCount int64) {
	for _, row := range s.rows {
		byteCount += int64(len(row.Key) + len(row.Value))
	}
	return byteCount
}

func (s *state) ReadMeta() ([]storage.Meta, error) {
	var meta []storage.Meta
	for _, key := range slices.Sorted(maps.Keys(s.meta)) {
		meta = append(meta, storage.Meta{Key: key, Value: bytes.Clone(s.meta[key])})
	}
	return meta, nil
}

// MayContain has a false positive for every other key, so that simulations reach both cases.
func (s *state) MayContain(key []byte) bool {
	_, exists := searchRows(s.rows, key)
	return exists || crc32.ChecksumIEEE(key)%2 == 0
}

func (s *state) Get(keys [][]byte, visit func(keyIndex int, row kv.Row)) error {
	for keyIndex, key := range keys {
		if rowIndex, ok := searchRows(s.rows, key); ok {
			visit(keyIndex, s.rows[rowIndex])
		}
	}
	return nil
}

func (*state) PrefetchRecent([][]byte) {}

func (s *state) GetRecent(key []byte, visit func(row kv.Row)) error {
	return s.Get([][]byte{key}, func(_ int, row kv.Row) { visit(row) })
}

func (s *state) Scan(r kv.Range, visit func(row kv.Row) bool) error {
	start, _ := searchRows(s.rows, r.Start)
	for _, row := range s.rows[start:] {
		if !r.Contains(row.Key) || !visit(row) {
			break
		}
	}
	return nil
}

func (s *state) ScanReverse(r kv.Range, visit func(row kv.Row) bool) error {
	end := len(s.rows)
	if len(r.End) > 0 {
		end, _ = searchRows(s.rows, r.End)
	}
	for _, row := range slices.Backward(s.rows[:end]) {
		if !r.Contains(row.Key) || !visit(row) {
			break
		}
	}
	return nil
}

func (s *state) GetKeyHistoryStart() kv.Timestamp { return s.historyStart }

func (s *state) OpenKeyLists(since kv.Timestamp) ([]storage.KeyList, error) {
	if since < s.historyStart {
		return nil, storage.ErrNoKeyHistory
	}
	var lists []storage.KeyList
	for _, list := range s.keyLists {
		if list.timestamp > since {
			lists = append(lists, &list)
		}
	}
	return lists, nil
}

func (s *state) Close() {}

func searchRows(rows []kv.Row, key []byte) (int, bool) {
	return sort.Find(len(rows), func(index int) int { return bytes.Compare(key, rows[index].Key) })
}

type batch struct {
	base       *base
	recordKeys bool
	changes    []storage.Change
	keys       []listedKey
	isRetained bool
}

func (b *batch) Retain(timestamp kv.Timestamp, description []byte) error {
	b.isRetained = true
	return b.base.updateState(func(next *state) { next.retained = &retainedBatch{b.changes, timestamp, bytes.Clone(description)} })
}

func (b *batch) Append(change storage.Change) error {
	if count := len(b.keys); count > 0 && bytes.Compare(b.keys[count-1].key, change.Key) >= 0 {
		return fmt.Errorf("batch key %q is not above the previous key %q", change.Key, b.keys[count-1].key)
	}
	change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
	listed := listedKey{key: change.Key}
	if change.Kind == kv.Delete {
		listed.deletionVersion = change.Version
	}
	b.changes, b.keys = append(b.changes, change), append(b.keys, listed)
	return nil
}

func (b *batch) Commit(timestamp kv.Timestamp, meta []storage.Meta) error {
	engine := b.base.engine
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	previous, err := b.base.getState()
	if err != nil {
		return err
	}
	next := *previous
	next.retained, b.isRetained = nil, false
	next.timestamp, next.rows, next.meta = timestamp, mergeChanges(previous.rows, b.changes), maps.Clone(previous.meta)
	for _, entry := range meta {
		if next.meta[entry.Key] = bytes.Clone(entry.Value); entry.Value == nil {
			delete(next.meta, entry.Key)
		}
	}
	if !b.recordKeys {
		next.keyLists, next.historyStart = nil, timestamp
	} else if len(b.keys) > 0 {
		next.keyLists = append(slices.Clone(next.keyLists), keyList{timestamp: timestamp, keys: b.keys})
	}
	for len(next.keyLists) > engine.KeyListLimit {
		next.historyStart, next.keyLists = max(next.historyStart, next.keyLists[0].timestamp), next.keyLists[1:]
	}
	engine.states[b.base.shard] = &next
	return nil
}

func (b *batch) Abort() {
	if b.isRetained {
		b.isRetained = false
		_ = b.base.updateState(func(next *state) { next.retained = nil }) // A closed base keeps the batch.
	}
}

func mergeChanges(rows []kv.Row, changes []storage.Change) []kv.Row {
	if len(changes) == 0 {
		return rows
	}
	merged := make([]kv.Row, 0, len(rows)+len(changes))
	for _, change := range changes {
		count, found := searchRows(rows, change.Key)
		merged, rows = append(merged, rows[:count]...), rows[count:]
		var previous []byte
		if found {
			previous, rows = rows[0].Value, rows[1:]
		}
		if row, exists := change.ApplyTo(previous); exists {
			merged = append(merged, row)
		}
	}
	return append(merged, rows...)
}
