package changehistory

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

const (
	// logReadBytes is the size of one read. maxReadsPerJob keeps a job well below timing.FeedFetchTimeout.
	logReadBytes   = 64 << 10
	maxReadsPerJob = 16
	// readerOverheadBytes estimates a logReader's decompression buffers and undecided prepares.
	readerOverheadBytes = 256 << 10
)

// generation changes whenever a replica removes commits that its log still has.
type generation struct {
	timeline      uint64
	rollbackCount int
}

// logReader replays a replica's log for one feed.
type logReader struct {
	replay     *shardstate.Replay
	generation generation
	// logIndex is the last entry that replay has applied.
	logIndex uint64
	// after is the start of the last request. The commits up to it are discarded.
	after uint64
}

func (r *logReader) canContinue(current generation, after uint64) bool {
	return r.generation == current && r.after <= after
}

// fetchCommits completes reply, whose UpTo is the highest timestamp to return. It blocks.
func (r *logReader) fetchCommits(log Log, request *wire.FetchChanges, reply *wire.Changes) error {
	after, upTo := kv.Timestamp(request.After), kv.Timestamp(reply.UpTo)
	r.after = request.After
	r.replay.Discard(after)
	hasEnough := func() bool {
		end := r.replay.GetEnd()
		return end >= upTo || end > after && r.replay.GetBufferedBytes() >= int(request.MaxBytes)
	}
	var yielder background.Yielder
	for readCount := 0; readCount < maxReadsPerJob && !hasEnough(); readCount++ {
		yielder.Yield()
		last, err := log.Read(r.logIndex, logReadBytes, r.replay.Apply)
		if err != nil {
			return err
		}
		if last > r.logIndex {
			r.logIndex, reply.Status = last, wire.Changes_PENDING
		}
	}
	// Even an empty interval needs the wall times at its end.
	if end := min(upTo, r.replay.GetEnd()); end > after || end == after && upTo == after {
		reply.UpTo = uint64(end)
		reply.Commits = encodeCommits(selectCommits(r.replay.GetState(), request, reply), request.Filter)
	}
	return nil
}
