package shardstate

import (
	"slices"
	"sort"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// backlog holds the change batches that a standby has logged and not yet fully
// applied. They stay compressed until the cut reaches them.
type backlog struct {
	// batches ascend. Each one's After is the UpTo of its predecessor.
	batches   []receivedBatch
	byteCount int
	// checkedUpTo is the highest wire.ChangeBatch.CheckedUpTo.
	checkedUpTo kv.Timestamp
	// head has the commits of batches[0] that remain, unless headDecoder, which holds their memory, is nil.
	head        []kv.Commit
	headDecoder *wire.CommitDecoder
}

// receivedBatch is a change batch whose After has been raised to the end of its predecessor.
type receivedBatch struct {
	*wire.ChangeBatch
	// sentAfter is the sender's After. It is lower for a retransmission, whose Commits repeat those of earlier batches.
	sentAfter kv.Timestamp
}

var decoderPool = sync.Pool{New: func() any { return new(wire.CommitDecoder) }}

// batchOverheadBytes makes empty batches count toward the backlog's size.
const batchOverheadBytes = 128

// BacklogBytes returns the size of the batches that are received but not applied.
func (s *State) BacklogBytes() int { return s.backlog.byteCount }

// applyChangeBatch extends the gap-free run of received batches.
func (s *State) applyChangeBatch(batch *wire.ChangeBatch) {
	isNext := kv.Timestamp(batch.After) <= s.resolved && s.resolved < kv.Timestamp(batch.UpTo)
	if s.mode.Role != wire.Role_ROLE_STANDBY || batch.Timeline != s.mode.Timeline || !isNext {
		return
	}
	received := receivedBatch{batch, kv.Timestamp(batch.After)}
	batch.After = uint64(s.resolved)
	s.resolved = kv.Timestamp(batch.UpTo)
	if s.staleness != nil {
		// The log is replayed once the base has been replaced.
		return
	}
	s.incarnations, batch.History = s.incarnations.Extend(kv.Timestamp(batch.After), batch.History), nil
	s.digests = commitDigests{fixed: DigestPoint{s.resolved, batch.UpToDigest}}
	s.addBatchSamples(batch)
	batch.SampleTimestampOffsets, batch.SampleWallTimeOffsets = nil, nil
	s.backlog.batches = append(s.backlog.batches, received)
	s.backlog.byteCount += len(batch.Commits) + batchOverheadBytes
	s.backlog.checkedUpTo, batch.CheckedUpTo = max(s.backlog.checkedUpTo, kv.Timestamp(batch.CheckedUpTo)), 0
}

// ApplyUpTo moves a standby's received commits at or below cut into the store.
// It stops early once it has applied about byteLimit bytes of batches, so that
// a large backlog does not block the caller's loop.
func (s *State) ApplyUpTo(cut kv.Timestamp, byteLimit int) error {
	return s.ApplyCheckedUpTo(cut, byteLimit, func(kv.Mutations) {})
}

// ApplyCheckedUpTo is ApplyUpTo, and first passes the mutations of each commit to check.
func (s *State) ApplyCheckedUpTo(cut kv.Timestamp, byteLimit int, check func(kv.Mutations)) error {
	b := &s.backlog
	for len(b.batches) > 0 && s.applied < cut && byteLimit > 0 {
		batch := b.batches[0]
		if b.headDecoder == nil {
			b.headDecoder = decoderPool.Get().(*wire.CommitDecoder)
			commits, err := b.headDecoder.Decode(batch.ChangeBatch)
			if err != nil {
				return err
			}
			_, b.head = splitCommits(commits, kv.Timestamp(batch.After))
		}
		var due []kv.Commit
		due, b.head = splitCommits(b.head, cut)
		for index := range due {
			check(due[index].Mutations)
		}
		s.storeCommits(due)
		if cut < kv.Timestamp(batch.UpTo) {
			s.applied = cut
			break
		}
		s.applied = max(s.applied, kv.Timestamp(batch.UpTo))
		decoderPool.Put(b.headDecoder)
		b.batches[0] = receivedBatch{}
		*b = backlog{batches: b.batches[1:], byteCount: b.byteCount - len(batch.Commits) - batchOverheadBytes, checkedUpTo: b.checkedUpTo}
		byteLimit -= len(batch.Commits)
		s.sealMarks()
	}
	return nil
}

// splitCommits divides commits, which ascend, after the last one at or below timestamp.
func splitCommits(commits []kv.Commit, timestamp kv.Timestamp) (upTo, above []kv.Commit) {
	count := sort.Search(len(commits), func(index int) bool { return commits[index].Timestamp > timestamp })
	return commits[:count], commits[count:]
}

func (s *State) storeCommits(commits []kv.Commit) {
	for group := range slices.Chunk(commits, MaxPrefetchedRecordCount) {
		for _, commit := range group {
			s.PrefetchStatus(commit.ID)
		}
		for _, commit := range group {
			s.storeCommit(commit)
		}
	}
}
