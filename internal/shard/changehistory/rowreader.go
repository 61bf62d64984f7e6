package changehistory

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// These bound an exportedSuffix. A hash collision or a further deleted key only causes a redundant row.
const (
	addBucketCount     = 1 << 16
	maxDeletedKeyBytes = 64 << 10
)

// exportedSuffix describes the commits above a gap, which are all exported whole.
type exportedSuffix struct {
	after kv.Timestamp
	// hasAdd is indexed by a key's hash. The row of such a key can include Adds from the gap.
	hasAdd          [addBucketCount]bool
	deletedKeys     map[string]bool
	deletedKeyBytes int
}

func (suffix *exportedSuffix) addBatch(batch *wire.ChangeBatch) error {
	commits, err := batch.DecodeCommits()
	for _, commit := range commits {
		if commit.Timestamp <= suffix.after {
			continue
		}
		for mutation := range commit.Mutations.All() {
			if mutation.Kind == kv.Add {
				suffix.hasAdd[xxhash.Sum64(mutation.Key)%addBucketCount] = true
			} else if mutation.Kind == kv.Delete && suffix.deletedKeyBytes < maxDeletedKeyBytes {
				suffix.deletedKeys[string(mutation.Key)] = true
				suffix.deletedKeyBytes += len(mutation.Key)
			}
		}
	}
	return err
}

// containsChange reports whether change, the last of its key, only repeats a mutation of the suffix.
func (suffix *exportedSuffix) containsChange(change storage.Change) bool {
	switch {
	case kv.IsSystemKey(change.Key):
		return false
	case change.Kind == kv.Delete:
		return suffix.deletedKeys[string(change.Key)]
	default:
		return change.Version > suffix.after && !suffix.hasAdd[xxhash.Sum64(change.Key)%addBucketCount]
	}
}

// RowReader reads the changes of a base that the commits of a LostReader lack.
type RowReader struct {
	changes *storage.ChangeReader
	hasGap  bool
	// suffix is nil if no change is omitted.
	suffix *exportedSuffix
}

// NewRowReader returns the reader of the changes in snapshot after since that must follow r's last page. Without a gap, those are
// the rows of the reconciliation log: the archive omits their merges, and a fork below a confirmed cut leaves no other copy.
func (r *LostReader) NewRowReader(snapshot *storage.Snapshot, since kv.Timestamp) *RowReader {
	changes := snapshot.NewChangeReader(since)
	if r.gap == nil {
		changes.SetRange(kv.PrefixRange([]byte(kv.ReconciliationKeyPrefix)))
	}
	return &RowReader{changes: changes, hasGap: r.gap != nil, suffix: r.suffix}
}

// ReadPage is that of storage.ChangeReader.
func (r *RowReader) ReadPage(byteLimit int) (changes []storage.Change, more bool, err error) {
	changes, more, err = r.changes.ReadPage(byteLimit)
	return slices.DeleteFunc(changes, r.IsExportedWhole), more, err
}

// IsExportedWhole reports whether change, the last of its key, only repeats a mutation of the LostReader's commits.
func (r *RowReader) IsExportedWhole(change storage.Change) bool {
	return r.suffix != nil && r.suffix.containsChange(change)
}

// MayLackDeletions reports whether a deletion can be in neither the commits nor r's pages. It is final after the last page.
func (r *RowReader) MayLackDeletions() bool { return r.hasGap && r.changes.MayLackDeletions() }
