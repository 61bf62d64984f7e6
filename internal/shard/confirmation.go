package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// noticeSlotCount exceeds the fetches that are usually in flight for one shard's reads.
const noticeSlotCount = 64

// noticedRound is the round that a wire.ReadNotice has requested.
type noticedRound struct{ fetchSequence, round uint64 }

// confirmationQueue holds finished reads until the leadership is confirmed.
type confirmationQueue struct {
	*localShard
	reads []*read
	// round was requested after timestamp had been issued. It therefore serves
	// every read at or below timestamp, including those that arrive later.
	round     uint64
	timestamp kv.Timestamp
	// sentRound is the newest confirmed round whose reads have been sent.
	sentRound uint64
	// notices is indexed by fetch sequence number, modulo its length. Each gateway
	// starts those at a random value, so they identify a fetch.
	notices [noticeSlotCount]noticedRound
}

func (q *confirmationQueue) receiveReadNotice(notice *wire.ReadNotice) {
	q.notices[notice.FetchSequence%noticeSlotCount] = noticedRound{notice.FetchSequence, q.raft.ConfirmLeadership()}
}

// requestRound returns the round that request must wait for. Unless a
// notice has announced request, that round begins after its timestamp was issued.
func (q *confirmationQueue) requestRound(request *wire.Read) uint64 {
	timestamp := kv.Timestamp(request.Timestamp)
	// Every later leader applies this log, and so votes above its closed timestamp and its last commit.
	isSettled := timestamp <= max(q.state.ResolvedTimestamp(), q.state.Closed(), q.state.LastCommit())
	if isSettled || request.PendingFetch != 0 || !q.isOnTimeline(request.Timeline) {
		return 0
	}
	if notice := q.notices[request.FetchSequence%noticeSlotCount]; request.FetchSequence != 0 && notice.fetchSequence == request.FetchSequence {
		return notice.round
	}
	if timestamp > q.timestamp {
		q.round, q.timestamp = q.raft.ConfirmLeadership(), timestamp
	}
	return q.round
}

func (q *confirmationQueue) sendConfirmedResults() {
	confirmed := q.raft.ConfirmedRound()
	if confirmed == q.sentRound {
		return
	}
	q.sentRound = confirmed
	q.reads = slices.DeleteFunc(q.reads, func(rd *read) bool {
		if rd.round <= confirmed {
			q.env.RecordStage(stagetime.Confirmation, rd.finishTime)
			rd.send()
		}
		return rd.round <= confirmed
	})
}
