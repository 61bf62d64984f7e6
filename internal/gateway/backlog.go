package gateway

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The backlog limiter measures time in steps of 1% of the lag limit.
const (
	historyStepCount = 100
	// slowingStepCount is the backlog age from which a shard can be slowed, the period
	// over which its drain rate is measured, and the standstill that counts as an outage.
	slowingStepCount = 10
	// targetStepCount is the time in which a slowed shard's backlog should drain.
	targetStepCount = 30
	// A shard above its window still gets 1/minimumShareDivisor of its drain rate.
	minimumShareDivisor = 4
	// minWindowBytes lets an idle shard start.
	minWindowBytes = 16 << 10
	// commitOverheadBytes approximates a commit's size in a change batch, without its mutations.
	commitOverheadBytes = 32
)

// backlogLimiter slows the writes to a shard whose standby replica is behind,
// before its lag stops all shards. Like a TCP sender it keeps a window: the
// bytes that it has admitted and the standby has not confirmed may not exceed
// what that replica drains in targetStepCount steps. Each gateway counts only
// its own commits. See journal/admission.md.
type backlogLimiter struct {
	step time.Duration
	// admitted is each shard's running total of bytes. No commit is admitted at or above ceilings.
	admitted, ceilings []int64
	trends             []backlogTrend
	// history is in ascending order of time.
	history []backlogSample
}

// backlogSample holds each shard's running totals at one time.
type backlogSample struct {
	time                time.Duration
	admitted, confirmed []int64
}

// backlogTrend tells a replica that is too slow from one that is down or catching up. Slowing
// the latter would gain nothing: it drains faster than it fills, or all shards stop at the limit.
type backlogTrend struct {
	node      uint32
	timestamp uint64
	// lastAdvance is when timestamp rose, or zero.
	lastAdvance time.Duration
	// The current observation began with an advance at startTime, which left a backlog of startAge.
	startTime, startAge time.Duration
	isSlowed            bool
}

// advance returns the trend after a report of backlog. A shard is slowed from when its
// backlog has aged although it kept draining, until the age is below slowingAge.
func (t backlogTrend) advance(backlog *wire.ShardBacklog, age, slowingAge, now time.Duration) backlogTrend {
	if t.timestamp != 0 && backlog.Timestamp > t.timestamp {
		followsOutage := t.lastAdvance == 0 || now-t.lastAdvance >= slowingAge
		// A replica that has just returned needs time to reach its full rate.
		isObserved := now-t.startTime >= max(slowingAge, t.startAge)/2
		if followsOutage || isObserved && age <= t.startAge {
			t.startTime, t.startAge = now, age
		} else if isObserved {
			t.isSlowed = true
		}
		t.lastAdvance = now
	}
	t.node, t.timestamp, t.isSlowed = backlog.Node, backlog.Timestamp, t.isSlowed && age >= slowingAge
	return t
}

func newBacklogLimiter(shardCount int, lagLimit time.Duration) backlogLimiter {
	return backlogLimiter{
		step:     lagLimit / historyStepCount,
		admitted: make([]int64, shardCount),
		trends:   make([]backlogTrend, shardCount),
		ceilings: slices.Repeat([]int64{math.MaxInt64}, shardCount),
	}
}

func (l *backlogLimiter) hasCapacity(shard kv.ShardID) bool {
	return l.admitted[shard] < l.ceilings[shard]
}

func (l *backlogLimiter) addCommit(shard kv.ShardID, mutationBytes int) {
	l.admitted[shard] += int64(mutationBytes + commitOverheadBytes)
}

func (l *backlogLimiter) isUpdateDue(now time.Duration) bool {
	return len(l.history) == 0 || now-l.history[len(l.history)-1].time >= l.step
}

// updateCeilings records a sample and returns the number of slowed shards.
func (l *backlogLimiter) updateCeilings(backlogs []*wire.ShardBacklog, lag *lagMeter, now time.Duration) (slowedCount int) {
	current := backlogSample{time: now, admitted: slices.Clone(l.admitted), confirmed: slices.Clone(l.admitted)}
	l.history = append(l.history[max(0, len(l.history)-historyStepCount):], current)
	earlier := l.history[max(0, len(l.history)-1-slowingStepCount)]
	previousTrends := slices.Clone(l.trends)
	clear(l.trends)
	for shard := range l.ceilings {
		l.ceilings[shard] = math.MaxInt64
	}
	for _, backlog := range backlogs {
		shard, age := int(backlog.Shard), lag.getAge(kv.Timestamp(backlog.Timestamp), now)
		if shard >= len(l.ceilings) {
			continue
		}
		confirmed := l.getAdmittedAt(shard, now-age)
		current.confirmed[shard] = confirmed
		if l.trends[shard] = previousTrends[shard].advance(backlog, age, slowingStepCount*l.step, now); !l.trends[shard].isSlowed {
			continue
		}
		drainedPerStep := max(0, confirmed-earlier.confirmed[shard]) / slowingStepCount
		window := max(drainedPerStep*targetStepCount, minWindowBytes)
		l.ceilings[shard] = max(confirmed+window, l.admitted[shard]+drainedPerStep/minimumShareDivisor)
		slowedCount++
	}
	return slowedCount
}

// getAdmittedAt interpolates shard's running total at a past time.
func (l *backlogLimiter) getAdmittedAt(shard int, at time.Duration) int64 {
	index := sort.Search(len(l.history)-1, func(index int) bool { return l.history[index].time >= at })
	after := l.history[index]
	if index == 0 {
		return after.admitted[shard]
	}
	before := l.history[index-1]
	fraction := float64(at-before.time) / float64(after.time-before.time)
	return before.admitted[shard] + int64(fraction*float64(after.admitted[shard]-before.admitted[shard]))
}
