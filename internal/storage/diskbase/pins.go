package diskbase

import (
	"cmp"
	"iter"
	"strings"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// pinSet holds the pins of a base by name. Each has a state file of its own.
type pinSet struct {
	mutex  sync.Mutex
	byName map[string]pin
}

type pin struct {
	// state has neither metadata nor key lists.
	state  *state
	tables *tiers.Version
}

// remove requires mutex, and that no durable file describes the pin any more.
func (pins *pinSet) remove(name string) {
	if removed, exists := pins.byName[name]; exists {
		removed.tables.Release()
		delete(pins.byName, name)
	}
}

func (pins *pinSet) releaseAll() {
	for name := range pins.byName {
		pins.remove(name)
	}
}

func (b *base) withPins(use func() error) error {
	return b.withUse(func() error {
		b.pins.mutex.Lock()
		defer b.pins.mutex.Unlock()
		return use()
	})
}

// Pin does not keep a view that has rows in the levels.
func (b *base) Pin(name string, pinned storage.View) error {
	source, isOwn := pinned.(*view)
	if !isOwn || source.levels != nil || !b.format.allowsTiers() {
		return b.Unpin(name)
	}
	return b.withPins(func() error {
		return source.withRows(func() error { return b.storePin(name, source.Timestamp(), source.tables.Acquire()) })
	})
}

// PinWithChanges does not keep a view that has rows in the levels either.
func (b *base) PinWithChanges(name string, pinned storage.View, timestamp kv.Timestamp, changes iter.Seq[storage.Change]) error {
	source, isOwn := pinned.(*view)
	if pinned != nil && (!isOwn || source.levels != nil) || !b.format.allowsTiers() {
		return b.Unpin(name)
	}
	return b.withPins(func() error {
		builder := b.tree.NewBuilder(tiers.BatchWrites)
		defer builder.Abort()
		for change := range changes {
			if err := builder.Add(&change); err != nil {
				return err
			}
		}
		edit, err := builder.FinishBatch()
		if err := cmp.Or(err, fsutil.SyncDirectory(b.fs, b.directory)); err != nil {
			return err
		}
		pinTables := func(older *tiers.Version) error {
			tables, err := b.tree.Derive(older, edit)
			if err != nil {
				return err
			}
			return b.storePin(name, timestamp, tables)
		}
		if source == nil {
			return pinTables(nil)
		}
		return source.withRows(func() error { return pinTables(source.tables) })
	})
}

// storePin requires the mutex of the pins, and takes over the reference to tables.
// After a failure the file may be durable, so that reference is never released.
func (b *base) storePin(name string, timestamp kv.Timestamp, tables *tiers.Version) error {
	stored := &state{FormatVersion: formatVersion, Timestamp: timestamp, HistoryStart: timestamp, Tiers: tables.GetManifest()}
	if err := b.writeState(nextPinName, stored); err != nil {
		return err
	}
	if err := b.renameDurably(nextPinName, name+pinExtension); err != nil {
		return err
	}
	b.pins.remove(name)
	b.pins.byName[name] = pin{stored, tables}
	return nil
}

func (b *base) Unpin(name string) error {
	return b.withPins(func() error {
		if _, exists := b.pins.byName[name]; !exists {
			return nil
		}
		if err := b.fs.Remove(b.getPath(name + pinExtension)); err != nil {
			return err
		}
		if err := fsutil.SyncDirectory(b.fs, b.directory); err != nil {
			return err
		}
		b.pins.remove(name)
		return nil
	})
}

func (b *base) OpenPins() (map[string]storage.View, error) {
	views := map[string]storage.View{}
	return views, b.withPins(func() error {
		for name, opened := range b.pins.byName {
			views[name] = b.addView(opened.state, opened.tables.Acquire())
		}
		return nil
	})
}

// openTree opens the tables of current, and of the pins and the retained batch among fileNames.
func (b *base) openTree(current *state, fileNames []string) error {
	var (
		names     []string
		states    []*state
		manifests []tiers.Manifest
	)
	for _, fileName := range fileNames {
		if name, isPin := strings.CutSuffix(fileName, pinExtension); isPin {
			stored, err := readState(b.fs, b.getPath(fileName))
			if err != nil {
				return err
			}
			names, states, manifests = append(names, name), append(states, stored), append(manifests, stored.Tiers)
		}
	}
	retained, err := b.readRetainedFile(current, fileNames)
	if err != nil {
		return err
	}
	if retained != nil {
		manifests = append(manifests, retained.Tiers)
	}
	tree, versions, err := tiers.Open(&b.engine.environment, b.directory, uint64(b.shard), current.Tiers, manifests)
	if err != nil {
		return err
	}
	b.tree, b.pins.byName = tree, map[string]pin{}
	for index, name := range names {
		b.pins.byName[name] = pin{states[index], versions[index]}
	}
	if retained == nil {
		return nil
	}
	return b.resumeRetainedBatch(retained, versions[len(names)])
}
