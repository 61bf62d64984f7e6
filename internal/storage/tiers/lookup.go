package tiers

import (
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// A group of lookups ends at whichever of these bounds on its memory it reaches first.
const (
	maxGroupKeyCount = 64
	maxGroupBytes    = 1 << 20
)

// largeGroupSlots bounds the process's concurrent groups of maxGroupBytes or more. A node may run hundreds of lookups of 4 MiB.
var largeGroupSlots = make(chan struct{}, 8)

// IsFinal reports whether change makes older entries of its key irrelevant. A zero Kind stands for no entry.
func IsFinal(change storage.Change) bool { return change.Kind == kv.Put || change.Kind == kv.Delete }

// foldChanges returns the effect of older followed by newer, which is not final.
func foldChanges(newer, older storage.Change) storage.Change {
	if newer.Kind != kv.Add {
		return older
	}
	if older.Kind != kv.Delete {
		newer.Version = max(newer.Version, older.Version)
	}
	if older.Kind == kv.Add {
		newer.Amount += older.Amount
		return newer
	}
	row, _ := newer.ApplyTo(older.Value)
	return storage.Change{Kind: kv.Put, Key: row.Key, Value: row.Value, Version: row.Version}
}

// MayContain returns false only if version has no entry of key. It does not block.
func (version *Version) MayContain(key []byte) bool {
	hash := table.HashKey(key)
	for _, r := range slices.Backward(version.partitions[version.findPartition(key)].runs) {
		if r.PassesFilter(hash) && (!r.HasIndex() || r.Spans(key)) {
			return true
		}
	}
	return false
}

// lookup is the search for one key.
type lookup struct {
	key []byte
	// candidates are the tables that may have key and have not been read, newest first.
	candidates []*table.Table
	// iterator is on the table that is being read, or that the value of change lies in.
	iterator *table.Iterator
	change   storage.Change
}

// selectNextTable adds the next read to batch, unless the search has ended.
func (l *lookup) selectNextTable(batch *table.Batch, access table.Access) {
	if l.iterator != nil {
		l.iterator.Close()
		l.iterator = nil
	}
	if len(l.candidates) > 0 {
		l.iterator, l.candidates = l.candidates[0].NewIterator(nil, access), l.candidates[1:]
		batch.Add(l.iterator, l.key)
	}
}

// lookupGroup searches several keys in rounds. Each round reads one block for each key that needs one, all at the same time.
type lookupGroup struct {
	lookups    []lookup
	candidates []*table.Table
	batch      table.Batch
}

var lookupGroupPool = sync.Pool{New: func() any { return new(lookupGroup) }}

// start prepares the first round for a prefix of keys.
func (group *lookupGroup) start(version *Version, keys [][]byte, access table.Access) error {
	for _, key := range keys[:min(len(keys), maxGroupKeyCount)] {
		p, err := version.loadPartition(key)
		if err != nil {
			return err
		}
		hash, start := table.HashKey(key), len(group.candidates)
		for _, r := range p.runs {
			if r.PassesFilter(hash) && r.Spans(key) {
				group.candidates = append(group.candidates, r.Table)
			}
		}
		started := lookup{key: key, candidates: group.candidates[start:]}
		started.selectNextTable(&group.batch, access)
		if group.lookups = append(group.lookups, started); group.batch.GetBytes() >= maxGroupBytes {
			break
		}
	}
	return nil
}

func (group *lookupGroup) runRounds(access table.Access) error {
	for isPending := true; isPending; {
		if err := group.batch.Read(); err != nil {
			return err
		}
		isPending = false
		for index := range group.lookups {
			l := &group.lookups[index]
			if l.iterator == nil || IsFinal(l.change) {
				continue
			}
			if l.iterator.Find(l.key) {
				l.change = foldChanges(l.change, l.iterator.GetChange())
			} else if err := l.iterator.Err(); err != nil {
				return err
			}
			if !IsFinal(l.change) {
				l.selectNextTable(&group.batch, access)
				isPending = true
			}
		}
	}
	return nil
}

// finish runs the group and visits its results, which it numbers from firstKeyIndex.
func (group *lookupGroup) finish(firstKeyIndex int, access table.Access, visit func(keyIndex int, change storage.Change) error) error {
	if group.batch.GetBytes() >= maxGroupBytes {
		largeGroupSlots <- struct{}{}
		defer func() { <-largeGroupSlots }()
	}
	if err := group.runRounds(access); err != nil {
		return err
	}
	for index, l := range group.lookups {
		l.change.Key = l.key
		if err := visit(firstKeyIndex+index, l.change); err != nil {
			return err
		}
	}
	return nil
}

func (group *lookupGroup) reset() {
	for _, l := range group.lookups {
		if l.iterator != nil {
			l.iterator.Close()
		}
	}
	clear(group.lookups)
	clear(group.candidates)
	group.lookups, group.candidates = group.lookups[:0], group.candidates[:0]
}

// Get visits the net change of each of keys, in their order, until visit fails. The
// change of a key without entries has a zero Kind. Its slices are valid only during the call.
func (version *Version) Get(keys [][]byte, access table.Access, visit func(keyIndex int, change storage.Change) error) error {
	// After an error the group may have unread requests, and is left to the garbage collector.
	group := lookupGroupPool.Get().(*lookupGroup)
	for keyIndex := 0; keyIndex < len(keys); group.reset() {
		if err := group.start(version, keys[keyIndex:], access); err != nil {
			return err
		}
		if err := group.finish(keyIndex, access, visit); err != nil {
			return err
		}
		keyIndex += len(group.lookups)
	}
	lookupGroupPool.Put(group)
	return nil
}
