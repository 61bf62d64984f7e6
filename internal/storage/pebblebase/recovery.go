package pebblebase

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/fsutil"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

func openBase(engine *Engine, shard kv.ShardID) (*base, error) {
	b := &base{
		engine:    engine,
		shard:     shard,
		scheduler: engine.scheduler.newClient(),
		fs:        engine.options.FS,
		directory: engine.getShardDirectory(shard),
		views:     map[*view]struct{}{},
	}
	if err := fsutil.CreateDirectory(b.fs, b.directory); err != nil {
		return nil, err
	}
	// The state is read first, so that Pebble never opens a newer format.
	current, err := readState(b.fs, b.getPath(stateName))
	if isNotExist(err) {
		current, err = &state{FormatVersion: formatVersion}, nil
	}
	if err != nil {
		return nil, err
	}
	options := engine.newPebbleOptions(shard, b.scheduler)
	if b.db, err = pebble.Open(b.getPath(rowsName), options); err != nil {
		return nil, err
	}
	b.writerOptions = options.MakeWriterOptions(0, b.db.TableFormat())
	if current, err = b.recoverState(current); err == nil {
		err = b.adoptFiles(current)
	}
	if err != nil {
		return nil, errors.Join(err, b.db.Close())
	}
	b.state.Store(current)
	b.readCompaction.ctx, b.readCompaction.cancel = context.WithCancel(context.Background())
	b.adaptToSize(b.db.Metrics())
	return b, nil
}

// recoverState finishes a commit whose tables were ingested before a crash.
func (b *base) recoverState(current *state) (*state, error) {
	sequence, err := b.readMarker()
	if err != nil || sequence == current.RowsSequence {
		return current, err
	}
	next, err := readState(b.fs, b.getPath(nextStateName))
	if err != nil || next.RowsSequence != sequence {
		mismatch := fmt.Errorf("the rows are at batch %d, but %s expects batch %d", sequence, stateName, current.RowsSequence)
		return nil, errors.Join(mismatch, err)
	}
	return next, b.promoteNextState()
}

func (b *base) readMarker() (uint64, error) {
	value, closer, err := b.db.Get(markerKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	sequence, _ := binary.Uvarint(value)
	return sequence, closer.Close()
}

// adoptFiles finds the key lists of current, and deletes the files that an
// interrupted batch or deletion left behind.
func (b *base) adoptFiles(current *state) error {
	names, err := b.fs.List(b.directory)
	if err != nil {
		return err
	}
	var lists []keyListFile
	for _, name := range names {
		list, isKeyList := parseKeyListName(name)
		switch {
		case isKeyList && list.number >= current.FirstKeyList && list.number < current.NextNumber:
			info, err := b.fs.Stat(b.getPath(name))
			if err != nil {
				return err
			}
			list.byteCount = info.Size()
			lists = append(lists, list)
		case isKeyList, name == nextStateName, hasExtension(name, temporaryExtension),
			hasExtension(name, metaExtension) && !current.usesMetaFile(name):
			if err := b.fs.Remove(b.getPath(name)); err != nil {
				return err
			}
		}
	}
	current.adoptKeyLists(lists)
	// The process may have died between a rename and its sync, and the numbers of
	// the deleted files will be used again.
	return fsutil.SyncDirectory(b.fs, b.directory)
}
