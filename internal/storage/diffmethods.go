package storage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

const (
	// maxExtraKeyBytes bounds the target's own changed keys in one request.
	maxExtraKeyBytes = 256 << 10
	// maxRangesPerRequest bounds a request, and the rows that either side reads for it.
	maxRangesPerRequest = 2048
)

// rangeSize ends a range at whichever limit is reached first.
type rangeSize struct{ rowCount, byteCount int }

// Coarse ranges find differences at about 0.4% of the data size. Only those that
// differ are split into fine ranges, whose rows are sent if they differ too.
var (
	coarseRangeSize = rangeSize{rowCount: 64, byteCount: 32 << 10}
	fineRangeSize   = rangeSize{rowCount: 2, byteCount: 512}
)

// changedRowsMethod fetches the keys that either side changed after since. Its
// cost does not depend on the size of the base.
type changedRowsMethod struct {
	own     *Snapshot
	since   kv.Timestamp
	changed *changedKeys
	// step holds the part of the current key window that is not staged yet.
	step diffpb.ChangedRowsRequest
	// isWindowOpen is false when step.Start begins a new window.
	isWindowOpen bool
	isFinished   bool
}

func (method *changedRowsMethod) fillRequest(request *diffpb.Request) (bool, error) {
	if method.isFinished {
		return false, nil
	}
	if !method.isWindowOpen {
		if err := method.openWindow(); err != nil {
			return false, err
		}
	}
	request.Step = &diffpb.Request_ChangedRows{ChangedRows: &method.step}
	return true, nil
}

// openWindow extends step from its start over a bounded number of own changed keys.
func (method *changedRowsMethod) openWindow() (err error) {
	if method.changed == nil {
		if method.changed, err = method.own.openChangedKeys(method.since); err != nil {
			return err
		}
	}
	step := &method.step
	step.Since, step.End, step.ExtraKeys, method.isWindowOpen = uint64(method.since), nil, nil, true
	for position, byteCount := step.Start, 0; ; {
		key, ok, err := method.changed.seek(position)
		if err != nil || !ok {
			return err
		}
		if key = bytes.Clone(key); byteCount >= maxExtraKeyBytes {
			step.End = key
			return nil
		}
		step.ExtraKeys, position = append(step.ExtraKeys, key), kv.GetSuccessor(key)
		byteCount += responseBytesPerKey + len(key)
	}
}

func (method *changedRowsMethod) accept(response *diffpb.Response, stage func(Change) error) error {
	for _, row := range response.Rows {
		if err := stage(newChange(row)); err != nil {
			return err
		}
	}
	step := &method.step
	if response.ResumeKey == nil {
		step.Start, method.isWindowOpen, method.isFinished = step.End, false, len(step.End) == 0
		return nil
	}
	step.Start = bytes.Clone(response.ResumeKey)
	stagedCount, _ := slices.BinarySearchFunc(step.ExtraKeys, step.Start, bytes.Compare)
	step.ExtraKeys = step.ExtraKeys[stagedCount:]
	return nil
}

// digestMethod compares range digests at two levels and replaces the ranges that
// differ. It reads all rows of both sides. The key space is handled in order:
// first fine, then different, then unsplit.
type digestMethod struct {
	own *Snapshot
	// reportReplaced, if not nil, takes the place of staging.
	reportReplaced func(key []byte, isAdded bool)
	// fine is ranges to compare and fetch.
	fine []*diffpb.RangeDigest
	// different is coarse ranges that are known to differ.
	different []*diffpb.RangeDigest
	// coarse is the ranges of the last request, if it was not for fine ones.
	coarse []*diffpb.RangeDigest
	// unsplitStart begins the keys that are in no range yet, unless isSplit.
	unsplitStart []byte
	isSplit      bool
}

func (method *digestMethod) fillRequest(request *diffpb.Request) (bool, error) {
	for len(method.different) > 0 && len(method.fine)+coarseRangeSize.rowCount <= maxRangesPerRequest {
		fine, err := method.splitRange(getKeyRange(method.different[0]), fineRangeSize)
		if err != nil {
			return false, err
		}
		method.fine, method.different = append(method.fine, fine...), method.different[1:]
	}
	step := &diffpb.RangesRequest{Ranges: method.fine, IncludeRows: true}
	if len(method.fine) == 0 {
		if method.isSplit {
			return false, nil
		}
		var err error
		if method.coarse, err = method.splitRange(kv.Range{Start: method.unsplitStart}, coarseRangeSize); err != nil {
			return false, err
		}
		method.unsplitStart = method.coarse[len(method.coarse)-1].End
		method.isSplit = len(method.unsplitStart) == 0
		step = &diffpb.RangesRequest{Ranges: method.coarse}
	}
	request.Step = &diffpb.Request_Ranges{Ranges: step}
	return true, nil
}

// splitRange returns between one and maxRangesPerRequest adjacent ranges that
// cover a prefix of r.
func (method *digestMethod) splitRange(r kv.Range, size rangeSize) ([]*diffpb.RangeDigest, error) {
	var ranges []*diffpb.RangeDigest
	hasher, start, byteCount := newRowHasher(), r.Start, 0
	endRange := func(end []byte) {
		ranges = append(ranges, &diffpb.RangeDigest{Start: start, End: end, Digest: hasher.digest.Sum64(), RowCount: hasher.rowCount})
		hasher, start, byteCount = newRowHasher(), end, 0
	}
	err := method.own.visitRows(r, func(row kv.Row) bool {
		if hasher.rowCount >= uint64(size.rowCount) || byteCount >= size.byteCount {
			endRange(bytes.Clone(row.Key))
		}
		hasher.add(row)
		byteCount += len(row.Key) + len(row.Value)
		return len(ranges) < maxRangesPerRequest
	})
	if len(ranges) < maxRangesPerRequest {
		endRange(r.End)
	}
	return ranges, err
}

func (method *digestMethod) accept(response *diffpb.Response, stage func(Change) error) error {
	requested := method.fine
	if len(requested) == 0 {
		requested = method.coarse
	}
	var different []*diffpb.RangeDigest
	for _, index := range response.DifferentRanges {
		if int(index) >= len(requested) {
			return fmt.Errorf("range index %d is outside the %d requested ranges", index, len(requested))
		}
		different = append(different, requested[index])
	}
	if len(method.fine) == 0 {
		method.different = different
		return nil
	}
	rows := response.Rows
	for _, digest := range different {
		r := getKeyRange(digest)
		if response.ResumeKey != nil && r.Contains(response.ResumeKey) {
			r.End = response.ResumeKey
		}
		var err error
		if rows, err = method.replaceRange(r, rows, stage); err != nil {
			return err
		}
	}
	return method.dropStagedRanges(response.ResumeKey)
}

// replaceRange stages the leading rows that are in r, and deletions for the
// target's other keys in r. It returns the remaining rows.
func (method *digestMethod) replaceRange(r kv.Range, rows []*diffpb.Row, stage func(Change) error) ([]*diffpb.Row, error) {
	var changes []Change
	for ; len(rows) > 0 && r.Contains(rows[0].Key); rows = rows[1:] {
		changes = append(changes, newChange(rows[0]))
	}
	compareKey := func(change Change, key []byte) int { return bytes.Compare(change.Key, key) }
	comparedCount := 0
	err := method.own.visitRows(r, func(own kv.Row) bool {
		index, found := slices.BinarySearchFunc(changes, own.Key, compareKey)
		if !found {
			changes = slices.Insert(changes, index, Change{Kind: kv.Delete, Key: bytes.Clone(own.Key)})
		}
		if method.reportReplaced != nil && (changes[index].Version != own.Version || !bytes.Equal(changes[index].Value, own.Value)) {
			method.reportReplaced(own.Key, false)
		}
		method.reportAddedRows(changes[comparedCount:index])
		comparedCount = index + 1
		return true
	})
	if err == nil {
		method.reportAddedRows(changes[comparedCount:])
	}
	for ; err == nil && method.reportReplaced == nil && len(changes) > 0; changes = changes[1:] {
		err = stage(changes[0])
	}
	return rows, err
}

func (method *digestMethod) reportAddedRows(added []Change) {
	for ; method.reportReplaced != nil && len(added) > 0; added = added[1:] {
		method.reportReplaced(added[0].Key, true)
	}
}

// dropStagedRanges keeps only the fine ranges from resumeKey, which may be nil.
func (method *digestMethod) dropStagedRanges(resumeKey []byte) error {
	if resumeKey == nil {
		method.fine = nil
		return nil
	}
	index := slices.IndexFunc(method.fine, func(digest *diffpb.RangeDigest) bool { return getKeyRange(digest).Contains(resumeKey) })
	if index < 0 {
		return fmt.Errorf("resume key %q is in no requested range", resumeKey)
	}
	rest, err := method.splitRange(kv.Range{Start: bytes.Clone(resumeKey), End: method.fine[index].End}, fineRangeSize)
	method.fine = append(rest, method.fine[index+1:]...)
	return err
}

func getKeyRange(digest *diffpb.RangeDigest) kv.Range {
	return kv.Range{Start: digest.Start, End: digest.End}
}
