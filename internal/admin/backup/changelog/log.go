// Package changelog stores a deployment's commits as numbered, immutable segments.
//
// Invariants:
//   - A segment has every commit of an interval of timestamps on one timeline. Its
//     records are ordered by key, and those of one key by the commit order.
//   - Sequence numbers are consecutive. A segment is created after its predecessor and only
//     if its number is free, so two writers cannot mix their segments.
//   - A segment has the digest of its predecessor, so a reader notices one from another backup.
//   - The segments of one chain continue each other without a gap. Their timestamps and times never decrease.
package changelog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// ErrOtherWriter reports that the log no longer ends with the writer's last segment.
var ErrOtherWriter = errors.New("another process is writing a continuous backup to the same location, or its files were replaced")

// Log is the directory of the segments.
type Log struct{ Store objectstore.Store }

// FormatName returns the name of a segment. The names sort as their sequence numbers.
func FormatName(sequence uint64) string { return fmt.Sprintf("%012d", sequence) }

// Stage sends the result of Segment.Encode to the store, and appendSegment adds it to the log. Both may be repeated after an error.
//
// A free sequence number does not prove that the log is still the writer's, because the retention frees numbers,
// and a path can lead to another volume. So the predecessor must be there before and after the segment appears.
func (log Log) Stage(ctx context.Context, header Header, contents []byte) (appendSegment func() error) {
	ctx, cancel := context.WithCancel(ctx)
	create := log.Store.Stage(ctx, FormatName(header.Sequence), contents)
	return func() error {
		defer cancel()
		if err := log.checkPredecessor(ctx, header); err != nil {
			return err
		}
		if err := create(); errors.Is(err, fs.ErrExist) {
			return ErrOtherWriter
		} else if err != nil {
			return err
		}
		if err := log.checkPredecessor(ctx, header); err != nil {
			return err
		}
		return log.checkStored(ctx, header.Sequence, header.ComputeDigest())
	}
}

// checkPredecessor returns nil if the log has the segment that header continues, or is empty before the first one.
func (log Log) checkPredecessor(ctx context.Context, header Header) (absentErr error) {
	if header.Sequence > 1 {
		absentErr = log.checkStored(ctx, header.Sequence-1, header.PreviousDigest)
		if !errors.Is(absentErr, fs.ErrNotExist) {
			return absentErr
		}
	}
	runs, err := log.ListRuns(ctx, 1)
	if err != nil {
		return err
	}
	isForeign := slices.ContainsFunc(runs, func(run Run) bool { return run != Run{header.Sequence, header.Sequence} })
	if isForeign && !slices.ContainsFunc(runs, func(run Run) bool { return run.Contains(header.Sequence - 1) }) {
		return fmt.Errorf("%w: %s has segments up to %d, which segment %d does not continue", ErrOtherWriter, log.Store, runs[len(runs)-1].Last, header.Sequence)
	}
	return absentErr
}

// checkStored returns nil if a segment has digest, or is damaged and digest is empty.
func (log Log) checkStored(ctx context.Context, sequence uint64, digest string) error {
	stored, err := log.ReadHeader(ctx, sequence)
	switch {
	case err != nil && !IsDamage(err):
		return err
	case stored.ComputeDigest() != digest:
		return errors.Join(fmt.Errorf("%w: %s is not as this process has stored it", ErrOtherWriter, log.Store.Join(FormatName(sequence))), err)
	}
	return nil
}

// IsDamage reports whether err shows that a file is present, and will stay unreadable.
func IsDamage(err error) bool {
	return errors.Is(err, recordfile.ErrDamaged) || fsutil.IsCorruption(err)
}

// ParseName reverses FormatName.
func ParseName(name string) (sequence uint64, isValid bool) {
	sequence, err := strconv.ParseUint(name, 10, 64)
	return sequence, err == nil && name == FormatName(sequence)
}

func (log Log) open(ctx context.Context, sequence uint64) (*recordfile.Reader, Header, error) {
	var header Header
	reader, err := recordfile.Open(ctx, log.Store, FormatName(sequence))
	if err == nil && (json.Unmarshal(reader.Metadata(), &header) != nil || header.Sequence != sequence) {
		return nil, Header{}, fmt.Errorf("%s is %w: its header is not that of segment %d", log.Store.Join(FormatName(sequence)), recordfile.ErrDamaged, sequence)
	}
	return reader, header, err
}

// ReadHeader returns the header of a segment. It confirms damage by a second read, because its callers take that for lasting.
func (log Log) ReadHeader(ctx context.Context, sequence uint64) (Header, error) {
	_, header, err := log.open(ctx, sequence)
	if IsDamage(err) {
		_, header, err = log.open(ctx, sequence)
	}
	return header, err
}

// CheckContents reads all of a segment, because ReadHeader accepts one whose blocks are damaged or missing. Sequence zero has none.
func (log Log) CheckContents(ctx context.Context, sequence uint64) error {
	if sequence == 0 {
		return nil
	}
	reader, _, err := log.open(ctx, sequence)
	if err != nil {
		return err
	}
	return reader.Read(ctx, recordfile.KeyRange{}, func(recordfile.Record) error { return nil })
}

// DeleteBefore removes the segments below sequence.
func (log Log) DeleteBefore(ctx context.Context, sequence uint64) error {
	return objectstore.DeleteBefore(ctx, log.Store, FormatName(sequence))
}
