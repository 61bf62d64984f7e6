package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// A commit is dated by the close records around its timestamp. While epochs arrive on time, their records suffice.
// Otherwise a leader closes timestamps of its own, which needs no epoch because it never votes at or below maxTimestamp.
//
// Invariants:
//   - A close record precedes each yes vote by less than timing.MaxCloseGap.
//   - The records of the same leader, up to the first that closes the vote, are dated less than that after the vote.

// unclosedVotes describes a leader's yes votes above its closed timestamp. There are none unless last is above that.
type unclosedVotes struct {
	last kv.Timestamp
	// firstTime is at or before the first of the votes, and lastTime is the time of the last. Both are monotonic.
	firstTime, lastTime time.Duration
	// fetchWallTime precedes the issue of an epoch below last.
	fetchWallTime int64
}

// dateVote precedes the record of a yes vote. It returns the vote's timestamp, which is one higher if a close record needs vote.
func (l *primaryLeader) dateVote(vote kv.Timestamp) kv.Timestamp {
	c, now := &l.closing, l.env.Now()
	l.closeOverdueVotes()
	if now-c.closeTime >= timing.MaxCloseGap {
		// A second record of the closed timestamp would have no effect.
		if next, ok := vote.Next(); ok && vote-1 <= max(c.closed, l.state.Closed()) {
			vote = next
		}
		l.appendClose(vote-1, c.fetchWallTime, now)
	}
	if c.votes.last <= c.closed {
		c.votes.firstTime = now
	}
	c.votes.last, c.votes.lastTime, c.votes.fetchWallTime = vote, now, c.fetchWallTime
	return vote
}

// closeOverdueVotes closes the last vote at its own time, if a record with the current time would date the first one too late.
func (l *primaryLeader) closeOverdueVotes() {
	if c := &l.closing; c.votes.last > c.closed && l.env.Now()-c.votes.firstTime >= timing.MaxCloseGap {
		l.appendClose(c.votes.last, c.votes.fetchWallTime, max(c.votes.lastTime, c.closeTime))
	}
}

// closeEpoch appends the record of the fresh epoch that starts at timestamp, unless an overdue vote closes more.
func (l *primaryLeader) closeEpoch(timestamp kv.Timestamp) {
	c, now := &l.closing, l.env.Now()
	if l.closeOverdueVotes(); timestamp <= c.closed {
		return
	}
	wallTime := l.appendClose(timestamp, c.fetchWallTime, now)
	// The votes that remain unclosed have followed the start of the epoch's fetch.
	c.votes.firstTime = max(c.votes.firstTime, now-time.Duration(max(wallTime-c.fetchWallTime, 0)))
}
