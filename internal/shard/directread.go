package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A direct read (T6) is a bound read that waits for no round trip inside the site. The
// client confirms the leader's term with the followers. And instead of waiting for its epoch,
// the read leaves a barrier on its keys: no write to them gets a vote until that epoch has
// arrived and raised maxTimestamp. The values are thus the state at that epoch. See journal/direct-reads.md.

// fetchLog holds the results of the local gateway's fetches in one timeline.
type fetchLog struct {
	timeline uint64
	// results ascend by number. Each covers the fetches after the previous one, and the first those after discarded.
	results   []fetchResult
	discarded uint64
	// subscribers are the leaders that need the next result. A worker may lead hundreds of shards.
	subscribers []*primaryLeader
}

type fetchResult struct {
	number    uint64
	timestamp kv.Timestamp
	time      time.Duration
}

func (log *fetchLog) add(result *wire.FetchResult, now time.Duration) {
	if result.Timeline != log.timeline {
		*log = fetchLog{timeline: result.Timeline, subscribers: log.subscribers}
	}
	log.results = append(log.results, fetchResult{result.Number, kv.Epoch(result.Epoch).Timestamp(), now})
	for now-log.results[0].time > timing.FetchResultRetention {
		log.discarded, log.results = log.results[0].number, log.results[1:]
	}
}

// getLatest returns the zero value if timeline has no result.
func (log *fetchLog) getLatest(timeline uint64) fetchResult {
	if timeline != log.timeline || len(log.results) == 0 {
		return fetchResult{}
	}
	return log.results[len(log.results)-1]
}

// findTimestamp returns the first result that covered the finished fetch with number, or false if that is too old.
func (log *fetchLog) findTimestamp(number uint64) (kv.Timestamp, bool) {
	index := sort.Search(len(log.results), func(index int) bool { return log.results[index].number >= number })
	return log.results[index].timestamp, number > log.discarded
}

// directReads is a leader's state for direct reads.
type directReads struct {
	barriers readBarriers
	// newestFetch is the highest that a direct read has named.
	newestFetch uint64
	// waiters are resumed by the next wire.FetchResult.
	waiters      waitList
	isSubscribed bool
}

// awaitFetch makes the leader get every result until it has that of newestFetch, and has no waiters.
func (l *primaryLeader) awaitFetch() {
	if log := &l.epochs.fetches; !l.direct.isSubscribed {
		l.direct.isSubscribed, log.subscribers = true, append(log.subscribers, l)
	}
}

func (l *primaryLeader) waitForFetch(resume func()) {
	l.waiters.wait(&l.direct.waiters, resume)
	l.awaitFetch()
}

func (w *Worker) receiveFetchResult(result *wire.FetchResult) {
	log := &w.epochs.fetches
	log.add(result, w.env.Now())
	count := len(log.subscribers)
	for _, l := range log.subscribers[:count] {
		if l.direct.isSubscribed = false; !l.hasEnded && l.isPrimaryOf(result.Timeline) {
			l.maxTimestamp = max(l.maxTimestamp, kv.Epoch(result.Epoch).Timestamp())
			l.direct.barriers.removeUpTo(result.Number)
		}
	}
	// The waiting writes go ahead of the next read, which would place a new barrier.
	w.deliverEarlyPrepares(result.Number)
	for _, l := range log.subscribers[:count] {
		if l.hasEnded {
			continue
		}
		if l.isPrimaryOf(result.Timeline) {
			l.waiters.wake(&l.direct.waiters)
			l.waiters.resumeReady()
		}
		if !l.isPrimaryOf(result.Timeline) || l.direct.newestFetch > result.Number {
			l.awaitFetch()
		}
	}
	log.subscribers = slices.Delete(log.subscribers, 0, count)
}

func (l *primaryLeader) getLatestFetch() fetchResult {
	return l.epochs.fetches.getLatest(l.mode.Timeline)
}

// startDirect reads at once if it can place its barriers, and otherwise as a bound read after the fetch.
func (rd *read) startDirect() {
	l, request := rd.leader, rd.request
	if !l.isCurrent() {
		return
	}
	l.direct.newestFetch = max(l.direct.newestFetch, request.PendingFetch)
	raft := rd.server.raft
	rd.result.Voters, rd.result.Leader, rd.result.Term = raft.AppliedPosition().Voters, raft.ID(), raft.Term()
	switch latest := l.getLatestFetch(); {
	case latest.number >= request.PendingFetch:
		rd.at = max(rd.at, latest.timestamp)
		l.maxTimestamp = max(l.maxTimestamp, rd.at)
	case l.tryPlaceBarriers(request):
		rd.result.PendingFetch = request.PendingFetch
		l.awaitFetch()
	default:
		l.waitForFetch(rd.startDirect)
		return
	}
	rd.chooseTimestamp(request.Keys, l.maxTimestamp)
}

func (l *primaryLeader) tryPlaceBarriers(request *wire.Read) bool {
	return !slices.ContainsFunc(request.Keys, func(key []byte) bool {
		// A barrier on a row with a lock queue would delay every owner.
		return l.advisory.HasWaiters(key) || !l.direct.barriers.tryPlace(key, request.PendingFetch)
	})
}

// reportFetchTimestamp completes the read point of an earlier direct read.
func (rd *read) reportFetchTimestamp() {
	switch l, fetch := rd.leader, rd.request.PendingFetch; {
	case fetch > l.direct.newestFetch:
		rd.fail(wire.Failure_FAILURE_CONFLICT)
	case fetch > l.getLatestFetch().number:
		l.waitForFetch(rd.reportFetchTimestamp)
	default:
		timestamp, found := l.epochs.fetches.findTimestamp(fetch)
		if !found {
			rd.fail(wire.Failure_FAILURE_EXPIRED)
			return
		}
		rd.result.Timestamp = uint64(timestamp)
		rd.send()
	}
}

// waitForDirectReads returns true if t must vote above an epoch that has not arrived:
// that of its own direct read (T1), or that of another one whose keys it writes.
func (l *primaryLeader) waitForDirectReads(t *transaction) bool {
	// Its own barrier would not do, because the commit may write other keys than it has read.
	isOwnFetchPending := t.request.LeaderToken != 0 && t.request.PendingFetch > l.getLatestFetch().number
	if !l.direct.barriers.blockWrites(l.keys) && !isOwnFetchPending {
		return false
	}
	l.startLockWait(t, nil)
	l.waitForFetch(func() { l.tryVote(t, nil) })
	return true
}
