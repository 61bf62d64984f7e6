package changehistory

import (
	"errors"
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

// A page of a LostReader ends at these sizes, of compressed batches and of replayed commits.
const (
	maxArchivePageBytes = 256 << 10
	maxReplayPageBytes  = 1 << 20
)

// LostReader reads the commits between a fork and a checkpoint that has passed it. They come from the base's
// archive and, where that has a gap, from the log as far as that is retained. It is not safe for concurrent use.
type LostReader struct {
	fork    *shardstate.PassedFork
	archive *storage.ArchiveReader
	log     Log
	scratch *wire.Scratch

	isStarted bool
	// replay is nil unless the log has further commits. logIndex is the last entry that it has applied.
	replay   *shardstate.ForkReplay
	logIndex uint64
	// isUnordered means that the pages of the log start above the fork, and so can precede earlier ones of the archive.
	isUnordered bool
	// gap is nil unless some commits are in neither source.
	gap error
	// suffix is nil unless the end of the last gap is known.
	suffix *exportedSuffix
}

// NewLostReader returns a reader for a store that does not checkpoint any more. It owns scratch.
func NewLostReader(fork *shardstate.PassedFork, store *storage.Store, log Log, scratch *wire.Scratch) *LostReader {
	return &LostReader{fork: fork, archive: store.NewArchiveReader(fork.Timestamp), log: log, scratch: scratch}
}

// DescribeGap returns why the pages lack some commits, or nil if they have all. It is final after the last page.
func (r *LostReader) DescribeGap() error { return r.gap }

// IsGapFree reports whether the pages so far have every commit from the fork to their end.
func (r *LostReader) IsGapFree() bool { return r.gap == nil && !r.isUnordered }

// ReadPage returns the next batches, which may be none, and whether there is another page. It blocks.
func (r *LostReader) ReadPage() (batches []*wire.ChangeBatch, more bool, err error) {
	batches, more, err = r.readBatches()
	for _, batch := range batches {
		if err == nil && r.suffix != nil {
			err = r.suffix.addBatch(batch)
		}
		if err == nil && r.gap != nil {
			err = batch.MarkReadsUncheckable(r.scratch)
		}
	}
	return batches, more, err
}

func (r *LostReader) readBatches() (batches []*wire.ChangeBatch, more bool, err error) {
	if !r.isStarted {
		if err := r.start(); err != nil {
			return nil, false, err
		}
	}
	// The log goes first, because its retention can end.
	if r.replay != nil {
		return r.readLog(), true, nil
	}
	for byteCount := 0; byteCount < maxArchivePageBytes; {
		record, ok, err := r.archive.ReadRecord()
		if errors.Is(err, storage.ErrNoSegment) {
			r.gap, r.suffix = err, nil
			continue
		} else if !ok {
			return batches, false, err
		}
		batch := &wire.ChangeBatch{}
		if err := batch.UnmarshalVT(record); err != nil {
			return nil, false, fmt.Errorf("decode a record of the archive: %w", err)
		}
		if byteCount += len(record); kv.Timestamp(batch.UpTo) > r.fork.Timestamp && len(batch.Commits) > 0 {
			batches = append(batches, batch)
		}
	}
	return batches, true, nil
}

func (r *LostReader) start() error {
	gapStart, archiveStart, err := r.archive.FindGap()
	if r.isStarted = true; err != nil || archiveStart <= r.fork.Timestamp {
		return err
	}
	start := archiveStart
	if replay, point := r.fork.NewReplay(r.log.GetFirstIndex(), archiveStart, r.scratch); replay != nil {
		r.replay, r.logIndex, start = replay, point.LogIndex, kv.Timestamp(point.Timestamp)
		r.isUnordered = start > r.fork.Timestamp
	}
	if start <= gapStart {
		// The archive has every commit before the log's start.
		return nil
	}
	if start > r.fork.Timestamp {
		r.gap = fmt.Errorf("the archive and the log lack commits between timestamps %v and %v", max(gapStart, r.fork.Timestamp), start)
		r.suffix = &exportedSuffix{after: start, deletedKeys: map[string]bool{}}
	}
	return nil
}

// readLog treats an unreadable log as a gap, because the replica needs none of it.
func (r *LostReader) readLog() []*wire.ChangeBatch {
	replay := r.replay
	var yielder background.Yielder
	for readCount := 0; readCount < maxReadsPerJob && !replay.IsComplete(); readCount++ {
		yielder.Yield()
		last, err := r.log.Read(r.logIndex, logReadBytes, replay.Apply)
		if err == nil && last == r.logIndex {
			err = errors.New("it ends below the checkpoint")
		}
		if err != nil {
			r.replay, r.suffix, r.gap = nil, nil, fmt.Errorf("replay the log after entry %d: %w", r.logIndex, err)
			return nil
		}
		if r.logIndex = last; replay.GetBufferedBytes() >= maxReplayPageBytes {
			break
		}
	}
	if replay.IsComplete() {
		r.replay = nil
	}
	return replay.TakeBatches()
}
