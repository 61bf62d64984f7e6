package client

import "slices"

// A lock owner's small cross-shard commit goes to the nodes of all its leaders, and each answers
// with the votes of its own shards. That saves the lock's queue the round trip from a coordinator to
// the other leaders. Every one of those nodes also completes the transaction by itself, so each
// shard gets the prepare and the decision several times. Other commits would saturate a hot shard that way.
// See journal/client-prepares.md.
const (
	// The messages between the nodes grow with the square of the shard count.
	maxFanOutShardCount = 5
	maxFanOutBytes      = 4 << 10
)

// trySendToLeaders returns false, and sends nothing, if one coordinator is the better choice.
func (c *committer) trySendToLeaders(e *exchange, site *siteRoutes) bool {
	if c.commit.LockOwner == 0 || c.hasRanges() || c.byteCount > maxFanOutBytes || c.target.excluded != nil {
		return false
	}
	shards := c.appendShards(make([]uint32, 0, maxFanOutShardCount+1))
	if len(shards) == 1 || len(shards) > maxFanOutShardCount {
		return false
	}
	leaders := make([]*connection, 0, maxFanOutShardCount)
	for _, shard := range shards {
		leader := site.leaders[shard]
		if leader == nil || leader.isAvoided() || !leader.acceptsFanOut.Load() || leader.remainingThrottledTicks.Load() > 0 {
			return false
		}
		if !slices.Contains(leaders, leader) {
			leaders = append(leaders, leader)
		}
	}
	if len(leaders) == 1 {
		return false
	}
	e.prepare(&c.request, len(leaders))
	for index, leader := range leaders {
		c.commit.VoteShards = slices.DeleteFunc(append(c.commit.VoteShards[:0], shards...), func(shard uint32) bool { return site.leaders[shard] != leader })
		e.send(index, leader, &c.request)
	}
	return true
}

// hasRanges reports whether the commit may have participants that appendShards does not find.
func (c *committer) hasRanges() bool {
	return len(c.commit.ReadRanges) > 0 || hasRangeDelete(c.commit.Mutations)
}

// appendShards appends the distinct shards of the commit's keys, until shards is full.
func (c *committer) appendShards(shards []uint32) []uint32 {
	addKey := func(key []byte) {
		if shard := uint32(c.client.ShardOfKey(key)); len(shards) < cap(shards) && !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	for _, key := range c.commit.ReadKeys {
		addKey(key)
	}
	for _, condition := range c.commit.Conditions {
		addKey(condition.Key)
	}
	for _, mutation := range c.commit.Mutations {
		addKey(mutation.Key)
	}
	return shards
}

// findCommitTimestamp returns zero unless one of calls reports the commit, or all report their votes.
func findCommitTimestamp(calls []call) Timestamp {
	highestVote, hasAllVotes := uint64(0), true
	for index := range calls {
		commit := calls[index].response.GetCommit()
		if commit.GetCommitTimestamp() != 0 {
			return Timestamp(commit.CommitTimestamp)
		}
		highestVote, hasAllVotes = max(highestVote, commit.GetHighestVote()), hasAllVotes && commit.GetHighestVote() != 0
	}
	if !hasAllVotes {
		return 0
	}
	return Timestamp(highestVote)
}

// summarizeFailures returns the most informative failure of calls, which show no commit, and
// whether the transaction cannot commit: because a shard has refused it, or no node has started it.
func summarizeFailures(calls []call) (conn *connection, failure *Error, isDefinite bool) {
	isDefinite = true
	for index := range calls {
		_, next := calls[index].getResult()
		isDefinite = isDefinite && next != nil && next.isDefinite()
		if rankFailure(next) > rankFailure(failure) {
			conn, failure = calls[index].conn, next
		}
	}
	if failure == nil {
		return calls[0].conn, &Error{Kind: ErrUnavailable, Message: "the response has no commit timestamp", replyLost: true}, false
	}
	return conn, failure, isDefinite || failure.isAborted
}

// rankFailure prefers the reason for a refusal, which a shard gives only to the prepares that arrive before it is replicated.
// A conflict on a key goes first, because a gateway of an earlier release reports a failed condition without awaiting the validation of the reads.
func rankFailure(failure *Error) int {
	switch {
	case failure == nil:
		return 0
	case !failure.isAborted:
		return 1
	case failure.is(ErrConflict) && len(failure.Key) == 0:
		return 2
	case !failure.is(ErrConflict):
		return 3
	default:
		return 4
	}
}
