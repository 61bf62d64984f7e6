package multiraft

import (
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// A host reads its log for lagging followers at about 13 MB/s, plus a multiple of
// what it proposes, so that they gain on it at any write rate.
const (
	loadBytesPerTick         = 128 << 10
	loadBytesPerProposedByte = 2
)

// settlingHeartbeatCount is the number of heartbeats after which a new leader knows which followers are current.
const settlingHeartbeatCount = 3

// loadQueue paces the disk reads for lagging followers. A returning node lags in
// every group, and serving all of them at once would stall the commits of this node.
// A group that can commit nothing until such a follower has caught up is exempt (P3).
type loadQueue struct {
	env actor.Env
	log wal.Log
	// waiting is served round-robin, so that every group keeps its hold on the log.
	waiting   []loadRequest
	isRunning bool
	// usedBytes is what has been read in advance of that rate.
	usedBytes int
}

// loadRequest asks for the entries that a replica's logCache has missed.
type loadRequest struct {
	*replicaState
	// onLoaded is called with the index of the first entry, once they are in the cache.
	onLoaded func(index uint64)
}

func (q *loadQueue) addRequest(request loadRequest) {
	request.log.isLoading, q.waiting = true, append(q.waiting, request)
	q.maybeStartLoad()
}

func (q *loadQueue) addAllowance(byteCount int) { q.usedBytes = max(q.usedBytes-byteCount, 0) }

func (q *loadQueue) tick() {
	q.addAllowance(loadBytesPerTick)
	q.maybeStartLoad()
}

func (q *loadQueue) maybeStartLoad() {
	for !q.isRunning && len(q.waiting) > 0 {
		index := slices.IndexFunc(q.waiting, loadRequest.isMajorityLagging)
		if index < 0 && q.usedBytes >= maxMessageBytes {
			return
		}
		index = max(index, 0)
		r := q.waiting[index]
		q.waiting = slices.Delete(q.waiting, index, index+1)
		if !r.isClosed {
			q.startLoad(r)
		}
	}
}

// isMajorityLagging reports whether the replica leads, and its majority needs a follower that is not current.
func (s *replicaState) isMajorityLagging() bool {
	return s.isRaftLeader() && s.members.followers.heartbeatCount >= settlingHeartbeatCount && !s.members.hasSynchronizedMajority()
}

func (q *loadQueue) startLoad(r loadRequest) {
	isPaced, limitBytes := !r.isMajorityLagging(), maxMessageBytes
	if isPaced {
		limitBytes = catchUpWindowBytes
	}
	first, last := r.log.missedIndex, r.log.getRecentStart()-1
	var entries []wal.Entry
	var err error
	q.isRunning = true
	q.env.Go(func() { entries, err = q.log.ReadEntries(r.group, first, last, limitBytes) }, func() {
		q.isRunning = false
		byteCount := 0
		for _, entry := range entries {
			byteCount += len(entry.Data)
		}
		if isPaced {
			q.usedBytes += byteCount
			r.log.window.recordLoad(byteCount, q.env.Now())
		}
		if !r.isClosed {
			r.finishLoad(first, entries, err)
		}
		q.maybeStartLoad()
	})
}

func (r loadRequest) finishLoad(first uint64, entries []wal.Entry, err error) {
	cache := r.log
	cache.isLoading, cache.missedIndex = false, 0
	switch {
	case errors.Is(err, wal.ErrCompacted):
		state, _ := r.disk.GetGroup(r.group)
		cache.first = max(cache.first, min(state.FirstIndex, cache.getRecentStart()))
	case err != nil:
		// These entries are applied. The follower gets a snapshot instead.
		r.env.Logger().Error("cannot read applied log entries", "group", r.group, "first_index", first, "error", err)
		cache.first = cache.getRecentStart()
	default:
		cache.loaded = entries
		r.onLoaded(first)
	}
}
