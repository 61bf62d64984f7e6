package changelog

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// Run is the consecutive segments First to Last.
type Run struct{ First, Last uint64 }

// Contains reports whether the run has the segment sequence.
func (r Run) Contains(sequence uint64) bool { return r.First <= sequence && sequence <= r.Last }

// AppendRun adds run, which must be above runs, and merges it with an adjacent one.
func AppendRun(runs []Run, run Run) []Run {
	if count := len(runs); count > 0 && runs[count-1].Last+1 == run.First {
		runs[count-1].Last = run.Last
		return runs
	}
	return append(runs, run)
}

// ListSequences returns the sequence numbers of the names above after in directory. They ascend, whatever the order of the listing.
func ListSequences(ctx context.Context, directory objectstore.Store, after string) (sequences []uint64, err error) {
	for entry, err := range directory.List(ctx, after) {
		if err != nil {
			return nil, err
		}
		if sequence, isValid := ParseName(entry.Name); isValid {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return slices.Compact(sequences), nil
}

// ListRuns returns the present segments from first on, which must be positive.
func (log Log) ListRuns(ctx context.Context, first uint64) (runs []Run, err error) {
	sequences, err := ListSequences(ctx, log.Store, FormatName(first-1))
	if err != nil {
		return nil, err
	}
	next := first
	for _, sequence := range sequences {
		// A listing can miss a segment that appears while it runs, and have a later one.
		for ; next < sequence; next++ {
			if _, err := log.Store.Read(ctx, FormatName(next), 0, 1); errors.Is(err, fs.ErrNotExist) {
				break
			} else if err != nil {
				return nil, err
			}
			runs = AppendRun(runs, Run{next, next})
		}
		runs, next = AppendRun(runs, Run{sequence, sequence}), sequence+1
	}
	return runs, nil
}

// FindLastReadable returns the header of the last segment of runs up to last that is not damaged, or the zero Header.
func (log Log) FindLastReadable(ctx context.Context, runs []Run, last uint64) (Header, error) {
	for _, run := range slices.Backward(runs) {
		for sequence := min(run.Last, last); sequence >= run.First; sequence-- {
			if header, err := log.ReadHeader(ctx, sequence); !IsDamage(err) {
				return header, err
			}
		}
	}
	return Header{}, nil
}

// FindFirstReadable returns the header of the first segment of runs from first on that is intact and still present, or the zero Header.
func (log Log) FindFirstReadable(ctx context.Context, runs []Run, first uint64) (Header, error) {
	for _, run := range runs {
		for sequence := max(run.First, first); sequence <= run.Last; sequence++ {
			if header, err := log.ReadHeader(ctx, sequence); !IsDamage(err) && !errors.Is(err, fs.ErrNotExist) {
				return header, err
			}
		}
	}
	return Header{}, nil
}

// Search returns the first sequence number in [first, end) whose header satisfies isReached, or else end. A damaged
// segment counts as its next readable successor, so it affects only the results that need it. If it is the
// result, its error is returned with it: a later read may succeed, and would not show that the result is wrong.
func (log Log) Search(ctx context.Context, first, end uint64, isReached func(Header) (bool, error)) (uint64, error) {
	var endDamage error
	for first < end {
		middle := first + (end-first)/2
		probe, hasReached := middle, true
		var middleDamage error
		for ; probe < end; probe++ {
			header, err := log.ReadHeader(ctx, probe)
			if IsDamage(err) {
				middleDamage = cmp.Or(middleDamage, err)
				continue
			} else if err == nil {
				hasReached, err = isReached(header)
			}
			if err != nil {
				return 0, err
			}
			break
		}
		if hasReached {
			end, endDamage = middle, middleDamage
		} else {
			first = probe + 1
		}
	}
	return first, endDamage
}

// FindChainEnd returns the last readable segment of chain in run, which starts within chain, or the zero Header. last is the log's last segment.
func (log Log) FindChainEnd(ctx context.Context, chain uint64, run Run, last Header) (Header, error) {
	if last.Chain == chain && run.Contains(last.Sequence) {
		return last, nil
	}
	next, err := log.Search(ctx, run.First, run.Last+1, func(header Header) (bool, error) { return header.Chain != chain, nil })
	if err != nil && !IsDamage(err) {
		return Header{}, err
	} else if next == run.First {
		return Header{}, nil
	}
	return log.ReadHeader(ctx, next-1)
}

// Resolve returns the position that point selects and the segment that has it, among
// the segments first to last of one chain. point must not be after their end.
func (log Log) Resolve(ctx context.Context, first, last uint64, point Point) (Position, uint64, error) {
	sequence, err := log.Search(ctx, first, last, func(header Header) (bool, error) { return point.Compare(header.End) < 0, nil })
	if err != nil {
		return Position{}, 0, err
	}
	header, err := log.ReadHeader(ctx, sequence)
	return header.resolve(point), sequence, err
}
