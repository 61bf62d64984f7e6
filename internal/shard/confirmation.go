package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// confirmationQueue holds finished reads until the leadership is confirmed.
type confirmationQueue struct {
	reads []*read
	// round was requested after timestamp had been issued. It therefore serves
	// every read at or below timestamp, including those that arrive later.
	round     uint64
	timestamp kv.Timestamp
	// sentRound is the newest confirmed round whose reads have been sent.
	sentRound uint64
}

// requestConfirmation returns a round that begins after timestamp was issued.
func (l *leader) requestConfirmation(timestamp kv.Timestamp) uint64 {
	q := &l.confirmations
	if timestamp > q.timestamp {
		q.round, q.timestamp = l.replica.raft.ConfirmLeadership(), timestamp
	}
	return q.round
}

func (l *leader) sendConfirmedResults() {
	q, confirmed := &l.confirmations, l.replica.raft.ConfirmedRound()
	if confirmed == q.sentRound {
		return
	}
	q.sentRound = confirmed
	q.reads = slices.DeleteFunc(q.reads, func(rd *read) bool {
		if rd.round <= confirmed {
			rd.send()
		}
		return rd.round <= confirmed
	})
}
