package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ChangeReader reads what a Snapshot has changed after a timestamp, in key order.
// It is not safe for concurrent use, and lasts as long as its Snapshot.
//
// It follows the changed-key lists, so its cost does not depend on the size of the
// base. A deletion that precedes deployment version 4, or undoes a lost Put, has no version
// there: it gets the timestamp of its list, and Change.IsVersionUnknown. Where the
// lists do not reach, it scans all rows, and finds only the deletions of the retained lists.
type ChangeReader struct {
	snapshot *Snapshot
	since    kv.Timestamp
	// start is the first key of the next page. end is empty for no upper bound.
	start, end []byte
	changed    *changedKeys
	usesScan   bool
	// retained reads the key lists beside a scan.
	retained *ChangeReader
}

// NewChangeReader returns a reader of the changes after since.
func (snapshot *Snapshot) NewChangeReader(since kv.Timestamp) *ChangeReader {
	return &ChangeReader{snapshot: snapshot, since: since}
}

// NewDeletionReader returns a reader for FindDeletion that uses every retained key list.
func (snapshot *Snapshot) NewDeletionReader() *ChangeReader {
	return snapshot.NewChangeReader(snapshot.view.GetKeyHistoryStart())
}

// MayLackDeletions reports whether the key lists do not reach back to since, or have been unreadable. It is final after the last page.
func (reader *ChangeReader) MayLackDeletions() bool {
	return reader.usesScan || reader.since < reader.snapshot.view.GetKeyHistoryStart()
}

// SetRange limits the reader to keys. It must precede ReadPage.
func (reader *ChangeReader) SetRange(keys kv.Range) { reader.start, reader.end = keys.Start, keys.End }

func (reader *ChangeReader) getRange() kv.Range {
	return kv.Range{Start: reader.start, End: reader.end}
}

// ReadPage examines about byteLimit bytes. It returns the Puts and Deletes among
// them, and whether there is another page. It blocks.
func (reader *ChangeReader) ReadPage(byteLimit int) (changes []Change, more bool, err error) {
	if !reader.usesScan {
		if changes, more, err = reader.readListedKeys(byteLimit); !errors.Is(err, ErrNoKeyHistory) {
			return changes, more, err
		}
	}
	rows, nextKey, err := reader.snapshot.Scan(reader.getRange(), 0, LimitBytes(byteLimit))
	if err != nil {
		return nil, false, err
	}
	scanned := reader.getRange()
	if nextKey != nil {
		scanned.End, reader.start = nextKey, nextKey
	}
	changes, err = reader.listRetainedDeletions(scanned, rows)
	for _, row := range rows {
		changes = reader.appendIfNewer(changes, row)
	}
	slices.SortFunc(changes, func(a, b Change) int { return bytes.Compare(a.Key, b.Key) })
	return changes, nextKey != nil, err
}

// listRetainedDeletions returns the deletions in scanned that the retained key lists have. rows are all rows in scanned.
func (reader *ChangeReader) listRetainedDeletions(scanned kv.Range, rows []kv.Row) (deletions []Change, err error) {
	if reader.retained == nil {
		reader.retained = reader.snapshot.NewDeletionReader()
	}
	for start := scanned.Start; ; {
		key, ok, err := reader.retained.seekListedKey(start)
		if errors.Is(err, ErrNoKeyHistory) {
			return deletions, nil
		}
		if err != nil || !ok || !scanned.Contains(key) {
			return deletions, err
		}
		_, exists := slices.BinarySearchFunc(rows, key, func(row kv.Row, key []byte) int { return bytes.Compare(row.Key, key) })
		if deletion := reader.retained.newDeletion(key); !exists && deletion.Version > reader.since {
			deletions = append(deletions, deletion)
		}
		start = kv.GetSuccessor(key)
	}
}

// FindDeletion returns the deletion of absentKey, which has version zero if there was none.
// It returns ErrNoKeyHistory if a deletion may precede the lists that it reads.
// It replaces ReadPage, and the keys of its calls must ascend. It blocks.
func (reader *ChangeReader) FindDeletion(absentKey []byte) (Change, error) {
	key, ok, err := reader.seekListedKey(absentKey)
	if err != nil || !ok || !bytes.Equal(key, absentKey) {
		if err == nil && reader.since > 0 {
			err = ErrNoKeyHistory
		}
		return Change{}, err
	}
	return reader.newDeletion(key), nil
}

// newDeletion takes the last result of seekListedKey.
func (reader *ChangeReader) newDeletion(key []byte) Change {
	bound := reader.changed.getMaxVersion()
	return Change{Kind: kv.Delete, Key: bytes.Clone(key), Version: bound.Version, IsVersionUnknown: !bound.IsExact}
}

func (reader *ChangeReader) seekListedKey(start []byte) (key []byte, ok bool, err error) {
	if reader.usesScan {
		return nil, false, ErrNoKeyHistory
	}
	if reader.changed == nil {
		reader.changed, err = reader.snapshot.openChangedKeys(reader.since)
	}
	if err == nil {
		key, ok, err = reader.changed.seek(start)
	}
	reader.usesScan = errors.Is(err, ErrNoKeyHistory)
	return key, ok, err
}

func (reader *ChangeReader) readListedKeys(byteLimit int) (changes []Change, more bool, err error) {
	rows := reader.snapshot.newRowReader(reader.getRange())
	for byteCount := 0; byteCount < byteLimit; {
		key, ok, err := reader.seekListedKey(reader.start)
		if err != nil || !ok || !reader.getRange().Contains(key) {
			return changes, false, err
		}
		row, exists, err := rows.read(key)
		if err != nil {
			return changes, false, err
		}
		if exists {
			changes = reader.appendIfNewer(changes, row)
		} else if deletion := reader.newDeletion(key); deletion.Version > reader.since {
			changes = append(changes, deletion)
		}
		reader.start, byteCount = kv.GetSuccessor(key), byteCount+len(key)+len(row.Value)
	}
	return changes, true, nil
}

func (reader *ChangeReader) appendIfNewer(changes []Change, row kv.Row) []Change {
	if row.Version <= reader.since {
		return changes
	}
	return append(changes, Change{Kind: kv.Put, Key: row.Key, Value: row.Value, Version: row.Version})
}
