// Package changelog stores a deployment's commits as numbered, immutable segments.
//
// Invariants:
//   - A segment has every commit of an interval of timestamps on one timeline. Its
//     records are ordered by key, and those of one key by the commit order.
//   - Sequence numbers are consecutive. A segment is created after its predecessor and only
//     if its number is free, so two writers cannot mix their segments.
//   - The segments of one chain continue each other without a gap. Their timestamps and times never decrease.
package changelog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// ErrOtherWriter reports that a segment's sequence number is taken.
var ErrOtherWriter = errors.New("another process is writing a continuous backup to the same location")

// Log is the directory of the segments.
type Log struct{ Store objectstore.Store }

// FormatName returns the name of a segment. The names sort as their sequence numbers.
func FormatName(sequence uint64) string { return fmt.Sprintf("%012d", sequence) }

// Stage sends the result of Segment.Encode to the store, and appendSegment adds it to the log. Both may be repeated after an error.
func (log Log) Stage(ctx context.Context, sequence uint64, contents []byte) (appendSegment func() error) {
	create := log.Store.Stage(ctx, FormatName(sequence), contents)
	return func() error {
		err := create()
		if errors.Is(err, fs.ErrExist) {
			return ErrOtherWriter
		}
		return err
	}
}

func (log Log) open(ctx context.Context, sequence uint64) (*recordfile.Reader, Header, error) {
	var header Header
	reader, err := recordfile.Open(ctx, log.Store, FormatName(sequence))
	if err == nil && (json.Unmarshal(reader.Metadata(), &header) != nil || header.Sequence != sequence) {
		err = fmt.Errorf("%s is damaged: its header is not that of segment %d", log.Store.Join(FormatName(sequence)), sequence)
	}
	return reader, header, err
}

// ReadHeader returns the header of a segment.
func (log Log) ReadHeader(ctx context.Context, sequence uint64) (Header, error) {
	_, header, err := log.open(ctx, sequence)
	return header, err
}

// FindLast returns the header of the last segment, or the zero Header if none is above the sequence number after.
func (log Log) FindLast(ctx context.Context, after uint64) (Header, error) {
	var last uint64
	for entry, err := range log.Store.List(ctx, FormatName(after)) {
		if err != nil {
			return Header{}, err
		}
		if sequence, err := strconv.ParseUint(entry.Name, 10, 64); err == nil {
			last = sequence
		}
	}
	if last == 0 {
		return Header{}, nil
	}
	return log.ReadHeader(ctx, last)
}

// search returns the first sequence number in [first, end) whose header satisfies isReached, or else end.
func (log Log) search(ctx context.Context, first, end uint64, isReached func(Header) bool) (uint64, error) {
	for first < end {
		middle := first + (end-first)/2
		header, err := log.ReadHeader(ctx, middle)
		if err != nil {
			return 0, err
		}
		if isReached(header) {
			end = middle
		} else {
			first = middle + 1
		}
	}
	return first, nil
}

// FindChainEnd returns the last segment of chain, which has the segment first. last is the log's last segment.
func (log Log) FindChainEnd(ctx context.Context, chain, first uint64, last Header) (Header, error) {
	if last.Chain == chain {
		return last, nil
	}
	next, err := log.search(ctx, first, last.Chain, func(header Header) bool { return header.Chain != chain })
	if err != nil {
		return Header{}, err
	}
	return log.ReadHeader(ctx, max(first, next-1))
}

// Resolve returns the position that point selects and the segment that has it, among
// the segments first to last of one chain. point must not be after their end.
func (log Log) Resolve(ctx context.Context, first, last uint64, point Point) (Position, uint64, error) {
	sequence, err := log.search(ctx, first, last, func(header Header) bool { return point.Compare(header.End) < 0 })
	if err != nil {
		return Position{}, 0, err
	}
	header, err := log.ReadHeader(ctx, sequence)
	return header.resolve(point), sequence, err
}

// DeleteBefore removes the segments below sequence.
func (log Log) DeleteBefore(ctx context.Context, sequence uint64) error {
	return objectstore.DeleteBefore(ctx, log.Store, FormatName(sequence))
}
