package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A full copy can take hours, so an Import into an empty base commits its rows in pieces.
// Such a base is a partial copy: it keeps the timestamp zero, and has a marker in its metadata.
// The Store sees it as empty. Only the next Import reads its rows, and compares their digests
// with the source's as for any other base, so they need not be from any particular snapshot.

// partialCopyKey is the marker's metadata key. Callers of this package must not use it.
const partialCopyKey = "storage/partial-copy"

var partialCopyMarker = Meta{Key: partialCopyKey, Value: []byte{1}}

// A piece is a share of the rows before it, which bounds both the number of commits and the work that a restart loses.
const (
	minPieceBytes     = 1 << 20
	maxPieceBytes     = 256 << 20
	pieceShareDivisor = 4
)

// ErrPieceNotCommitted reports a failed write of the base. The Store can then only be closed.
var ErrPieceNotCommitted = errors.New("storage: cannot commit a piece of a full copy")

func isPartialCopyMarker(entry Meta) bool { return entry.Key == partialCopyKey }

// isPartialCopy blocks.
func isPartialCopy(view View) (bool, error) {
	if view.Timestamp() != 0 {
		return false, nil
	}
	meta, err := view.ReadMeta()
	return slices.ContainsFunc(meta, isPartialCopyMarker), err
}

// emptyView hides the rows and the marker of a partial copy.
type emptyView struct{ View }

func (emptyView) EstimateBytes() int64                   { return 0 }
func (emptyView) MayContain([]byte) bool                 { return false }
func (emptyView) Get([][]byte, func(int, kv.Row)) error  { return nil }
func (emptyView) GetRecent([]byte, func(kv.Row)) error   { return nil }
func (emptyView) Scan(kv.Range, func(kv.Row) bool) error { return nil }

func (emptyView) ScanReverse(kv.Range, func(kv.Row) bool) error { return nil }

func (view emptyView) ReadMeta() ([]Meta, error) {
	meta, err := view.View.ReadMeta()
	return slices.DeleteFunc(meta, isPartialCopyMarker), err
}

// adoptPartialCopy makes the rows of earlier imports the ones to compare with the source.
func (i *Import) adoptPartialCopy() error {
	view, err := i.base.NewView()
	if err != nil {
		return err
	}
	if isPartial, err := isPartialCopy(view); !isPartial {
		view.Close()
		return err
	}
	i.own.Close()
	i.own = newViewSnapshot(view)
	return nil
}

// maybeCommitPiece makes the staged rows durable if the base is empty and they are enough.
func (i *Import) maybeCommitPiece() error {
	pieceBytes := min(max(i.committedBytes/pieceShareDivisor, i.MinPieceBytes), maxPieceBytes)
	if i.own.Timestamp() != 0 || i.progress.RowBytes-i.committedBytes < pieceBytes {
		return nil
	}
	if _, err := i.readUnchangedMeta(); err != nil {
		return err
	}
	if err := i.batch.Commit(0, []Meta{partialCopyMarker}); err != nil {
		return fmt.Errorf("%w: %w", ErrPieceNotCommitted, err)
	}
	i.committedBytes = i.progress.RowBytes
	var err error
	i.batch, err = i.newBatch(false)
	return err
}

// deletePartialCopy empties base if it is a partial copy. A checkpoint needs that
// when the replica has caught up from the log after all.
func deletePartialCopy(base Base) error {
	view, err := base.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	if isPartial, err := isPartialCopy(view); !isPartial {
		return err
	}
	batch, err := base.NewBatch(false)
	if err != nil {
		return err
	}
	defer batch.Abort()
	var appendErr error
	err = view.Scan(kv.Range{}, func(row kv.Row) bool {
		appendErr = batch.Append(Change{Kind: kv.Delete, Key: row.Key})
		return appendErr == nil
	})
	if err := errors.Join(err, appendErr); err != nil {
		return err
	}
	return batch.Commit(0, []Meta{{Key: partialCopyKey}})
}
