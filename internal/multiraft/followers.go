package multiraft

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxUnansweredHeartbeats detects a follower that has lost its replica while its node is alive.
const maxUnansweredHeartbeats = 10

// usualFollowerCount is the capacity of temporary lists, which then need no allocation.
const usualFollowerCount = 8

// followerTracker is what a leader has learned from its followers in the current term.
type followerTracker struct {
	// heartbeatCount numbers the heartbeats.
	heartbeatCount int
	responses      map[uint64]heartbeatResponse
	// synchronized lists the responsive followers that were caught up at the latest heartbeat.
	synchronized []synchronizedFollower
}

// heartbeatResponse is a follower's latest valid response.
type heartbeatResponse struct {
	// isCurrent is cleared when the response no longer proves that the follower can apply its log.
	isCurrent          bool
	heartbeatCount     int
	load               NodeLoad
	declinesLeadership bool
}

type synchronizedFollower struct {
	id    uint64
	since time.Duration
}

func newFollowerTracker() followerTracker {
	return followerTracker{responses: map[uint64]heartbeatResponse{}}
}

func (t *followerTracker) recordResponse(response *wire.Raft) {
	load := NodeLoad{PeakPercent: response.LoadPercent, QueueDelayUs: response.QueueDelayUs}
	t.responses[response.From] = heartbeatResponse{true, t.heartbeatCount, load, response.DeclinesLeadership}
}

// invalidateResponse keeps follower from counting as synchronized at the next heartbeat, unless it responds again.
func (t *followerTracker) invalidateResponse(follower uint64) {
	if response, exists := t.responses[follower]; exists {
		response.isCurrent = false
		t.responses[follower] = response
	}
}

// invalidateAll is invalidateResponse for every follower, with immediate effect.
func (t *followerTracker) invalidateAll() {
	t.synchronized = nil
	for follower := range t.responses {
		t.invalidateResponse(follower)
	}
}

// recordHeartbeat counts a heartbeat, at which the logs of caughtUp are current.
func (t *followerTracker) recordHeartbeat(now time.Duration, caughtUp []uint64) {
	t.heartbeatCount++
	synchronized := make([]synchronizedFollower, 0, usualFollowerCount)
	for _, id := range caughtUp {
		if !t.responses[id].isCurrent || t.isSilent(id) {
			continue
		}
		follower := synchronizedFollower{id: id, since: now}
		if index := t.findSynchronized(id); index >= 0 {
			follower = t.synchronized[index]
		}
		synchronized = append(synchronized, follower)
	}
	t.synchronized = append(t.synchronized[:0], synchronized...)
}

func (t *followerTracker) isSilent(follower uint64) bool {
	return t.heartbeatCount-t.responses[follower].heartbeatCount > maxUnansweredHeartbeats
}

func (t *followerTracker) findSynchronized(follower uint64) int {
	return slices.IndexFunc(t.synchronized, func(f synchronizedFollower) bool { return f.id == follower })
}

// hasKeptUp reports whether follower has been synchronized from startTime on.
func (t *followerTracker) hasKeptUp(follower uint64, startTime time.Duration) bool {
	index := t.findSynchronized(follower)
	return index >= 0 && t.synchronized[index].since <= startTime
}

// resetFollower makes follower qualify as synchronized again.
func (t *followerTracker) resetFollower(follower uint64) {
	t.synchronized = slices.DeleteFunc(t.synchronized, func(f synchronizedFollower) bool { return f.id == follower })
}
