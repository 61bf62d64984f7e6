package diskbase

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

// Once the deployment version allows it, batches go to the tiers, and the levels become
// their oldest run. Steps in the background then move the rows of the levels in key order,
// one table at a time, and delete them there.

// maxRetainedStepCount bounds the disk space of a migration: it pauses while a view keeps
// the source rows of that many steps. A step moves 64 MiB or 1/32 of what has been moved.
const maxRetainedStepCount = 4

// formatSwitch decides when a base starts to write to its tiers. It is safe for concurrent use.
type formatSwitch struct {
	gate *version.Gate

	mutex     sync.Mutex
	usesTiers bool
	// levelsBatches are open. They delay the switch, since their rows would count as older than all in the tiers.
	levelsBatches []*batch
}

// trySwitch reports whether the tiers may be written. It requires mutex.
func (s *formatSwitch) trySwitch() bool {
	s.usesTiers = s.usesTiers || len(s.levelsBatches) == 0 && s.gate.Allows(version.V2)
	return s.usesTiers
}

func (s *formatSwitch) allowsTiers() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.trySwitch()
}

// beginBatch reports whether opened must write to the tiers.
func (s *formatSwitch) beginBatch(opened *batch) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.trySwitch() {
		s.levelsBatches = append(s.levelsBatches, opened)
	}
	return s.usesTiers
}

func (s *formatSwitch) endBatch(ended *batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.levelsBatches = slices.DeleteFunc(s.levelsBatches, func(open *batch) bool { return open == ended })
}

// runMigrationStep returns false if none is due.
func (b *base) runMigrationStep() (bool, error) {
	source := b.levels.Load()
	if source == nil || !b.format.allowsTiers() {
		return false, nil
	}
	// Under commitMutex, no view of an earlier state is about to be listed.
	b.commitMutex.Lock()
	current, views := b.state.Load(), b.listViews()
	b.commitMutex.Unlock()
	if slices.ContainsFunc(views, func(open *view) bool {
		return open.levels != nil && (!current.hasLevels() || current.migrationStepCount-open.state.migrationStepCount >= maxRetainedStepCount)
	}) {
		return false, nil
	}
	// Even without rows, the state must first tell recovery not to open what is left of the levels.
	if current.hasLevels() || current.FormatVersion == levelsFormatVersion {
		if !b.engine.reserveMigrationSpace(b) {
			return false, nil
		}
		return true, b.moveRows(source, current.LevelsStart)
	}
	b.commitMutex.Lock()
	b.levels.Store(nil)
	b.commitMutex.Unlock()
	defer b.engine.releaseMigrationSpace(b)
	if err := source.close(); err != nil {
		return true, err
	}
	return true, b.fs.RemoveAll(b.getPath(rowsName))
}

// moveRows moves one table's worth of the rows from start on.
func (b *base) moveRows(source *levels, start []byte) error {
	builder, poll := b.tree.NewBuilder(tiers.CompactionWrites), b.newPoll()
	defer builder.Abort()
	var end []byte
	var addErr error
	snapshot := source.newSnapshot()
	err := snapshot.scan(kv.Range{Start: start}, kv.Ascending, func(row kv.Row) bool {
		if builder.IsTableFull() {
			end = bytes.Clone(row.Key)
			return false
		}
		addErr = cmp.Or(poll(), builder.Add(&storage.Change{Kind: kv.Put, Key: row.Key, Value: row.Value, Version: row.Version}))
		return addErr == nil
	})
	if err := cmp.Or(err, addErr, snapshot.close()); err != nil {
		return err
	}
	edit, err := builder.FinishOldest(end)
	if err != nil {
		return err
	}
	err = b.commitEdit(edit, func(next *state) error {
		next.migrationStepCount++
		if next.LevelsStart = end; end == nil {
			next.RowsSequence = 0
		}
		return nil
	})
	if err != nil || end == nil {
		return err
	}
	deleter := levelsWriter{base: b}
	defer deleter.Abort()
	return deleter.deleteRowsBelow(end)
}
