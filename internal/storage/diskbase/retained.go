package diskbase

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// A retained batch has a state file of its own. That lists the batch's tables, has its description as the only
// metadata, and has the base's timestamp as HistoryStart. Once the base has another timestamp, the file is obsolete.
const (
	retainedName     = "RETAINED"
	nextRetainedName = "retained" + temporaryExtension
)

func (b *batch) Retain(timestamp kv.Timestamp, description []byte) error {
	writer, usesTiers := b.rows.(tiersWriter)
	if !usesTiers {
		return nil
	}
	return b.base.withUse(func() error {
		tables, err := writer.Seal()
		if err != nil {
			return err
		}
		stored := &state{
			FormatVersion: formatVersion, Timestamp: timestamp, HistoryStart: b.base.state.Load().Timestamp,
			Tiers: tables, Meta: []metaEntry{{Value: description}},
		}
		if err := b.base.writeState(nextRetainedName, stored); err != nil {
			return err
		}
		b.isRetained = true
		return b.base.renameDurably(nextRetainedName, retainedName)
	})
}

// removeRetainedFile must precede the deletion of the tables that the file lists.
func (b *base) removeRetainedFile() error {
	if err := b.fs.Remove(b.getPath(retainedName)); err != nil && !isNotExist(err) {
		return err
	}
	return fsutil.SyncDirectory(b.fs, b.directory)
}

// readRetainedFile returns nil, and deletes the file, unless it describes a batch that can still be committed on current.
func (b *base) readRetainedFile(current *state, fileNames []string) (*state, error) {
	if !slices.Contains(fileNames, retainedName) {
		return nil, nil
	}
	stored, err := readState(b.fs, b.getPath(retainedName))
	switch {
	case err != nil:
	case stored.HistoryStart != current.Timestamp:
		return nil, b.removeRetainedFile()
	case len(stored.Meta) != 1 || slices.ContainsFunc(stored.Tiers.Tables, func(info tiers.TableInfo) bool { return !slices.Contains(fileNames, info.GetFileName()) }):
		err = fmt.Errorf("%s lacks its description or one of its tables", b.getPath(retainedName))
	default:
		return stored, nil
	}
	b.logDiscardedBatch(err)
	return nil, b.removeRetainedFile()
}

func (b *base) logDiscardedBatch(cause error) {
	b.engine.options.Logger.Warn("discarding a staged row diff that is damaged", "shard", b.shard, "error", cause)
}

// resumeRetainedBatch takes over tables, which stored describes.
func (b *base) resumeRetainedBatch(stored *state, tables *tiers.Version) error {
	builder, err := b.tree.ResumeBuilder(tables)
	if err != nil {
		b.logDiscardedBatch(err)
		defer builder.Abort()
		return b.removeRetainedFile()
	}
	resumed := &batch{base: b, rows: tiersWriter{builder, b}, hasRows: len(stored.Tiers.Tables) > 0, isRetained: true}
	b.retained.Store(&storage.RetainedBatch{Batch: resumed, Timestamp: stored.Timestamp, Description: stored.Meta[0].Value})
	return nil
}

func (b *base) TakeRetainedBatch() *storage.RetainedBatch { return b.retained.Swap(nil) }

// releaseRetained reports whether the batch's tables may be deleted. A closed base keeps a retained batch.
func (b *batch) releaseRetained() bool {
	if b.isRetained {
		err := b.base.withUse(b.base.removeRetainedFile)
		if b.isRetained = err != nil; b.isRetained && !errors.Is(err, storage.ErrClosed) {
			b.base.engine.options.Logger.Warn("cannot delete a staged row diff", "shard", b.base.shard, "error", err)
		}
	}
	return !b.isRetained
}
