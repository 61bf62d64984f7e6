package diskbase

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// openBase registers the base of a reserved shard, or releases the shard.
func openBase(engine *Engine, shard kv.ShardID) (*base, error) {
	b := &base{
		engine:    engine,
		shard:     shard,
		fs:        engine.environment.FS,
		directory: engine.getShardDirectory(shard),
		format:    formatSwitch{gate: engine.options.Gate},
		views:     map[*view]struct{}{},
	}
	b.compactor = newCompactor(engine.scheduler, b.runCompactionStep)
	if err := b.recoverFiles(); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	engine.setBase(shard, b)
	b.adaptToTables()
	// Followers do this too, so that none is cold when it becomes the leader.
	go b.runInBackground("load the indexes of", func() error { return b.tree.Load(b.newPoll()) })
	return b, nil
}

func (b *base) recoverFiles() error {
	if err := fsutil.CreateDirectory(b.fs, b.directory); err != nil {
		return err
	}
	names, err := b.fs.List(b.directory)
	if err != nil {
		return err
	}
	// The state is read first, so that nothing of a newer format is touched.
	current, err := readState(b.fs, b.getPath(stateName))
	isNew := isNotExist(err) && !slices.ContainsFunc(names, func(name string) bool { return hasExtension(name, tiers.TableExtension) })
	if isNew {
		current, err = &state{FormatVersion: levelsFormatVersion}, nil
	} else if err == nil {
		// The process may have died between a rename and its sync, and the files of the earlier state are about to be deleted.
		err = fsutil.SyncDirectory(b.fs, b.directory)
	}
	if err == nil {
		current, err = b.recoverLevels(current, slices.Contains(names, rowsName))
	}
	// With a state file from the start, its loss cannot be taken for an interrupted first commit.
	if err == nil && isNew && !current.hasLevels() {
		if err = b.writeState(nextStateName, current); err == nil {
			err = b.fs.Rename(b.getPath(nextStateName), b.getPath(stateName))
		}
	}
	if err == nil {
		err = b.openTree(current, names)
	}
	if err != nil {
		return err
	}
	b.format.usesTiers = current.FormatVersion > levelsFormatVersion
	b.state.Store(current)
	return b.adoptFiles(current)
}

// recoverLevels opens the levels if they may have rows, and finishes a commit whose tables they ingested before a crash.
func (b *base) recoverLevels(current *state, hasDirectory bool) (*state, error) {
	if !current.hasLevels() && (!hasDirectory || current.FormatVersion > levelsFormatVersion) {
		return current, b.fs.RemoveAll(b.getPath(rowsName))
	}
	source, err := b.ensureLevels()
	if err != nil {
		return nil, err
	}
	sequence, err := source.readMarker()
	if err != nil || sequence == current.RowsSequence {
		return current, err
	}
	next, err := readState(b.fs, b.getPath(nextStateName))
	if err != nil || next.RowsSequence != sequence || !next.hasLevels() {
		mismatch := fmt.Errorf("the rows are at batch %d, but %s expects batch %d", sequence, stateName, current.RowsSequence)
		return nil, errors.Join(mismatch, err)
	}
	return next, b.renameDurably(nextStateName, stateName)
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
	// The numbers of the deleted files will be used again.
	return fsutil.SyncDirectory(b.fs, b.directory)
}
