package diskbase

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// changeState commits the state that prepare makes of a copy of the current one, and passes to writeNextState.
// Any error disables the base until it is reopened, because only recovery can tell which state is on disk.
func (b *base) changeState(prepare func(next *state) error) error {
	b.commitMutex.Lock()
	if b.failure != nil {
		defer b.commitMutex.Unlock()
		return b.failure
	}
	// The tables that next lacks must stay on disk until it is durable, and for good if that is in doubt.
	previousTables, previous := b.tree.AcquireVersion(), b.state.Load()
	defer previousTables.Release()
	defer b.commitMutex.Unlock()
	next := previous.clone()
	err := prepare(next)
	if err == nil {
		err = b.renameDurably(nextStateName, stateName)
	}
	if err != nil {
		b.tree.KeepFiles()
		b.failure = fmt.Errorf("commit to %s: %w", b.directory, err)
		return b.failure
	}
	b.state.Store(next)
	b.deleteObsoleteFiles(previous, next)
	b.refreshLevels()
	b.adaptToTables()
	return nil
}

// adaptToTables starts the work that the current tables call for.
func (b *base) adaptToTables() {
	b.engine.chooseReadMode()
	b.compactor.client.setBehind(b.tree.GetStats().IsBehind)
	b.compactor.requestStep()
}

// commitEdit commits edit together with the changes that update makes to the state.
func (b *base) commitEdit(edit *tiers.Edit, update func(next *state) error) error {
	return b.changeState(func(next *state) (err error) {
		next.FormatVersion = formatVersion
		if next.Tiers, err = b.tree.Apply(edit); err != nil {
			return err
		}
		if err := update(next); err != nil {
			return err
		}
		return b.writeNextState(next, true)
	})
}

func (b *base) commitWithoutRows(update func(next *state) error) error {
	return b.changeState(func(next *state) error {
		firstNumber := next.NextNumber
		if err := update(next); err != nil {
			return err
		}
		return b.writeNextState(next, next.NextNumber > firstNumber)
	})
}

// writeNextState also makes the names of the files durable that next is the first to need, if it has any.
func (b *base) writeNextState(next *state, hasNewFiles bool) error {
	if err := b.writeState(nextStateName, next); err != nil || !hasNewFiles {
		return err
	}
	return fsutil.SyncDirectory(b.fs, b.directory)
}

func (b *base) writeState(name string, written *state) error {
	data, err := written.encode()
	if err != nil {
		return err
	}
	return b.writeSideFile(name, data)
}

func (b *base) writeSideFile(name string, data []byte) error {
	b.engine.writtenBytes.Add(uint64(len(data)))
	return writeFile(b.fs, b.getPath(name), data)
}

func (b *base) renameDurably(oldName, newName string) error {
	if err := b.fs.Rename(b.getPath(oldName), b.getPath(newName)); err != nil {
		return err
	}
	return fsutil.SyncDirectory(b.fs, b.directory)
}

// updateMeta applies update to next, and writes a large value to its own file.
func (b *base) updateMeta(next *state, update storage.Meta) error {
	entry := metaEntry{Key: []byte(update.Key)}
	index, exists := slices.BinarySearchFunc(next.Meta, entry.Key, func(other metaEntry, key []byte) int {
		return bytes.Compare(other.Key, key)
	})
	if exists {
		next.Meta = slices.Delete(next.Meta, index, index+1)
	}
	switch {
	case update.Value == nil:
		return nil
	case len(update.Value) <= maxInlineMetaBytes:
		entry.Value = bytes.Clone(update.Value)
	default:
		entry.File = strconv.FormatUint(next.allocateNumber(), 10) + metaExtension
		entry.Checksum = computeChecksum(update.Value)
		if err := b.writeSideFile(entry.File, update.Value); err != nil {
			return err
		}
	}
	next.Meta = slices.Insert(next.Meta, index, entry)
	return nil
}

// deleteObsoleteFiles deletes the side files that neither next nor a view needs.
// Key lists are deleted even under a view, since the budget must hold.
func (b *base) deleteObsoleteFiles(previous, next *state) {
	for _, list := range previous.keyLists {
		if list.number < next.FirstKeyList {
			b.deleteFile(list.getName())
		}
	}
	for _, entry := range previous.Meta {
		if entry.File != "" && !next.usesMetaFile(entry.File) {
			b.obsoleteMetaFiles = append(b.obsoleteMetaFiles, entry.File)
		}
	}
	views := b.listViews()
	b.obsoleteMetaFiles = slices.DeleteFunc(b.obsoleteMetaFiles, func(name string) bool {
		if slices.ContainsFunc(views, func(open *view) bool { return open.state.usesMetaFile(name) }) {
			return false
		}
		b.deleteFile(name)
		return true
	})
}

// deleteFile only logs a failure: the file is deleted when the base is next opened.
func (b *base) deleteFile(name string) {
	if err := b.fs.Remove(b.getPath(name)); err != nil {
		b.engine.options.Logger.Warn("cannot delete an obsolete storage file", "error", err)
	}
}
