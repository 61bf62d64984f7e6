package pebblebase

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/fsutil"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const stallPollInterval = 50 * time.Millisecond

// waitForCompactions bounds read amplification. While checkpoints wait, the delta
// grows and admission slows the writes to this shard.
func (b *base) waitForCompactions() error {
	for {
		if b.db.Metrics().Levels[0].Sublevels < stallRunCount {
			return nil
		}
		if b.closing.Load() {
			return storage.ErrClosed
		}
		time.Sleep(stallPollInterval)
	}
}

// commit makes written durable. Any error disables the base until it is reopened,
// because only recovery can tell which state is on disk.
func (b *base) commit(written *batch, timestamp kv.Timestamp, meta []storage.Meta) error {
	b.commitMutex.Lock()
	defer b.commitMutex.Unlock()
	if b.failure != nil {
		return b.failure
	}
	previous := b.state.Load()
	next := previous.clone()
	next.Timestamp = timestamp
	if err := b.writeState(written, next, meta); err != nil {
		b.failure = fmt.Errorf("commit to %s: %w", b.directory, err)
		return b.failure
	}
	b.recordBatchForLookups(written)
	b.state.Store(next)
	b.deleteObsoleteFiles(previous, next)
	b.refreshAfterWrite()
	return nil
}

// writeState completes next and commits it together with the tables of written.
func (b *base) writeState(written *batch, next *state, meta []storage.Meta) error {
	firstNumber, hasRows := next.NextNumber, len(written.tablePaths) > 0
	if !written.recordKeys {
		next.keyLists, next.HistoryStart = nil, next.Timestamp
	}
	if hasRows {
		if err := written.finishFiles(next); err != nil {
			return err
		}
	}
	for _, update := range meta {
		if err := b.updateMeta(next, update); err != nil {
			return err
		}
	}
	next.trimKeyLists(b.getKeyListBudget())
	data, err := next.encode()
	if err != nil {
		return err
	}
	if err := b.writeSideFile(nextStateName, data); err != nil {
		return err
	}
	if hasRows || next.NextNumber > firstNumber {
		if err := fsutil.SyncDirectory(b.fs, b.directory); err != nil {
			return err
		}
	}
	if hasRows {
		if err := b.db.Ingest(context.Background(), written.tablePaths); err != nil {
			return err
		}
	}
	return b.promoteNextState()
}

func (b *base) writeSideFile(name string, data []byte) error {
	b.engine.writtenBytes.Add(uint64(len(data)))
	return writeFile(b.fs, b.getPath(name), data)
}

func (b *base) promoteNextState() error {
	if err := b.fs.Rename(b.getPath(nextStateName), b.getPath(stateName)); err != nil {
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
