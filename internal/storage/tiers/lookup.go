package tiers

import (
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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

// Prefetch caches the first block that a lookup of each of keys would read.
func (version *Version) Prefetch(keys [][]byte) {
	var prefetcher table.Prefetcher
	for _, key := range keys {
		hash := table.HashKey(key)
		for _, r := range version.partitions[version.findPartition(key)].runs {
			if r.PassesFilter(hash) && r.HasIndex() && r.Spans(key) {
				prefetcher.Add(r.Table, key)
				break
			}
		}
	}
	prefetcher.Finish()
}

// lookup is the search for one key.
type lookup struct {
	key []byte
	// candidates are the tables that may have key and have not been read, newest first.
	candidates []*file
	// iterators are on the tables that the current round reads.
	iterators []*table.Iterator
	change    storage.Change
}

// finishRound folds the entries that the round has read.
func (l *lookup) finishRound() error {
	for ; len(l.iterators) > 0 && !IsFinal(l.change); l.iterators = l.iterators[1:] {
		if iterator := l.iterators[0]; iterator.Find(l.key) {
			entry := iterator.GetChange()
			// Operands lie together in a few small blocks, each of which would cost other counters a second read.
			if l.change = foldChanges(l.change, entry); entry.Kind == kv.Add {
				iterator.CacheBlock()
			}
		} else if err := iterator.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (l *lookup) getResult() storage.Change {
	l.change.Key = l.key
	return l.change
}

// lookupGroup searches several keys in rounds. Each round reads the blocks that they need next, all at the same time.
type lookupGroup struct {
	lookups    []lookup
	candidates []*file
	// iterators stay open until the group ends, since values lie in them.
	iterators []*table.Iterator
	batch     table.Batch
}

var lookupGroupPool = sync.Pool{New: func() any { return new(lookupGroup) }}

// selectTables adds the next reads of l to the round. An Add is likely to have others below it, so one
// round reads all tables down to the first that has none.
func (group *lookupGroup) selectTables(l *lookup, access table.Access) {
	count, start := min(len(l.candidates), 1), len(group.iterators)
	for l.change.Kind == kv.Add && count < len(l.candidates) && !l.candidates[count-1].HasNoAdds {
		count++
	}
	for _, candidate := range l.candidates[:count] {
		iterator := candidate.NewIterator(nil, access)
		group.batch.Add(iterator, l.key)
		group.iterators = append(group.iterators, iterator)
	}
	l.iterators, l.candidates = group.iterators[start:], l.candidates[count:]
}

// start prepares the first round for a prefix of keys.
func (group *lookupGroup) start(version *Version, keys [][]byte, access table.Access) error {
	for _, key := range keys[:min(len(keys), maxGroupKeyCount)] {
		p, err := version.loadPartition(key)
		if err != nil {
			return err
		}
		hash, start := table.HashKey(key), len(group.candidates)
		for _, r := range p.runs {
			r.PrefetchFilter(hash)
		}
		for _, r := range p.runs {
			if r.PassesFilter(hash) && r.Spans(key) {
				group.candidates = append(group.candidates, r.file)
			}
		}
		started := lookup{key: key, candidates: group.candidates[start:]}
		group.selectTables(&started, access)
		if group.lookups = append(group.lookups, started); group.batch.GetBytes() >= maxGroupBytes {
			break
		}
	}
	return nil
}

// finishRound searches the blocks that have been read, and selects those of the next round. It returns false if none is needed.
func (group *lookupGroup) finishRound(access table.Access) (isPending bool, _ error) {
	for index := range group.lookups {
		l := &group.lookups[index]
		if err := l.finishRound(); err != nil {
			return false, err
		}
		if !IsFinal(l.change) && len(l.candidates) > 0 {
			group.selectTables(l, access)
			isPending = true
		}
	}
	return isPending, nil
}

// finish runs the group and visits its results, which it numbers from firstKeyIndex.
func (group *lookupGroup) finish(firstKeyIndex int, access table.Access, visit func(keyIndex int, change storage.Change) error) (err error) {
	if group.batch.GetBytes() >= maxGroupBytes {
		largeGroupSlots <- struct{}{}
		defer func() { <-largeGroupSlots }()
	}
	for isPending := true; isPending && err == nil; {
		if err = group.batch.Read(); err == nil {
			isPending, err = group.finishRound(access)
		}
	}
	for index := 0; index < len(group.lookups) && err == nil; index++ {
		err = visit(firstKeyIndex+index, group.lookups[index].getResult())
	}
	return err
}

func (group *lookupGroup) reset() {
	for _, iterator := range group.iterators {
		iterator.Close()
	}
	clear(group.lookups)
	clear(group.candidates)
	group.lookups, group.candidates, group.iterators = group.lookups[:0], group.candidates[:0], group.iterators[:0]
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
