package multiraft

import (
	"errors"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// A host reads its log for lagging followers at about 13 MB/s, plus a multiple of
// what it proposes, so that they gain on it at any write rate.
const (
	loadBytesPerTick         = 128 << 10
	loadBytesPerProposedByte = 2
)

// loadQueue paces the disk reads for lagging followers. A returning node lags in
// every group, and serving all of them at once would stall the commits of this node.
type loadQueue struct {
	// waiting is served round-robin, so that every group keeps its hold on the log.
	waiting   []*Replica
	isRunning bool
	// usedBytes is what has been read in advance of that rate.
	usedBytes int
}

// maybeLoadEntries queues a read of the entries that a lagging follower needs next.
func (r *Replica) maybeLoadEntries() {
	if r.log.missedIndex != 0 && !r.log.isLoading {
		r.log.isLoading, r.host.loads.waiting = true, append(r.host.loads.waiting, r)
		r.host.maybeStartLoad()
	}
}

func (q *loadQueue) addAllowance(byteCount int) { q.usedBytes = max(q.usedBytes-byteCount, 0) }

func (h *Host) tickLoads() {
	h.loads.addAllowance(loadBytesPerTick)
	h.maybeStartLoad()
}

func (h *Host) maybeStartLoad() {
	q := &h.loads
	for !q.isRunning && q.usedBytes < maxMessageBytes && len(q.waiting) > 0 {
		r := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		if !r.isClosed {
			r.startLoad()
		}
	}
}

func (r *Replica) startLoad() {
	h, first, last := r.host, r.log.missedIndex, r.log.getRecentStart()-1
	var entries []wal.Entry
	var err error
	h.loads.isRunning = true
	h.env.Go(func() { entries, err = h.log.ReadEntries(r.group, first, last, maxMessageBytes) }, func() {
		h.loads.isRunning = false
		for _, entry := range entries {
			h.loads.usedBytes += len(entry.Data)
		}
		if !r.isClosed {
			r.finishLoad(first, entries, err)
		}
		h.maybeStartLoad()
	})
}

func (r *Replica) finishLoad(first uint64, entries []wal.Entry, err error) {
	cache := r.log
	cache.isLoading, cache.missedIndex = false, 0
	switch {
	case errors.Is(err, wal.ErrCompacted):
		state, _ := r.host.log.GetGroup(r.group)
		cache.first = max(cache.first, min(state.FirstIndex, cache.getRecentStart()))
	case err != nil:
		// These entries are applied. The follower gets a snapshot instead.
		r.host.env.Logger().Error("cannot read applied log entries", "group", r.group, "first_index", first, "error", err)
		cache.first = cache.getRecentStart()
	default:
		cache.loaded = newRaftEntries(entries)
		r.resumeFollowersAt(first)
	}
}
